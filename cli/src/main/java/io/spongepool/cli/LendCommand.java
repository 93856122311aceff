package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.node.config.Units;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "lend", description = "Set the limit on lent memory, and end a reclaim or a drain.")
final class LendCommand implements Callable<Integer> {
    @Mixin
    NodeConnection connection = new NodeConnection();

    @Parameters(
            paramLabel = "SIZE|auto",
            arity = "1..2",
            hideParamSyntax = true,
            description = "With auto, the limit follows the machine's available memory.")
    List<String> limitWords = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        String limit = String.join(" ", limitWords);
        long bytes = limit.equalsIgnoreCase("auto") ? Long.MAX_VALUE : Units.parseSize(limit);
        try (AdminClient admin = connection.connect()) {
            admin.setLendLimit(bytes);
            System.out.println("Lending up to "
                    + Units.formatSize(
                            NodeConnection.fetchNodeReport(admin).node().lendLimitBytes()) + " now");
        }
        return 0;
    }
}
