package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.node.admin.DisplayText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "dismiss", description = "Stop listing nodes that are down and will not return.")
final class DismissCommand implements Callable<Integer> {
    @Mixin
    NodeConnection connection = new NodeConnection();

    @Parameters(paramLabel = "NODE", arity = "1..*", description = "A host, with or without the port.")
    List<String> names = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        try (AdminClient admin = connection.connect()) {
            NodeConnection.requireClusterCommands(admin);
            for (String name : names) {
                System.out.println(DisplayText.escapeControlCharacters(admin.dismissNode(name.strip())));
            }
        }
        return 0;
    }
}
