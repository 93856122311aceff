package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.node.admin.DisplayText;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "end-session", description = "End a session on any node and delete its files. Its task gets errors.")
final class EndSessionCommand implements Callable<Integer> {
    @Mixin
    NodeConnection connection = new NodeConnection();

    @Parameters(paramLabel = "ID", description = "The session's id, as 'sessions' prints it.")
    String id = "";

    @Override
    public Integer call() throws IOException {
        try (AdminClient admin = connection.connect()) {
            NodeConnection.requireClusterCommands(admin);
            System.out.println(DisplayText.escapeControlCharacters(admin.endSession(id)));
        }
        return 0;
    }
}
