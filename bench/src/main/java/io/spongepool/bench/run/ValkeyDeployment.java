package io.spongepool.bench.run;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.testbed.Testbed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One Valkey primary and its replica for each lender, on loopback. {@code valkey-server} must be on PATH. */
final class ValkeyDeployment implements Deployment {
    /** No persistence, and no limit that would disconnect a replica during a bulk write. */
    private static final List<String> COMMAND = List.of(
            "valkey-server",
            "--bind",
            "127.0.0.1",
            "--save",
            "",
            "--repl-diskless-sync-delay",
            "0",
            "--client-output-buffer-limit",
            "replica 0 0 0",
            "--disable-thp",
            "no");

    private final List<String> primaryPorts = new ArrayList<>();

    ValkeyDeployment(Testbed testbed) throws IOException, InterruptedException {
        while (primaryPorts.size()
                < NodeSpec.selectGroup(testbed.nodes, NodeSpec.LENDER_GROUP).size()) {
            String port = startServer(testbed, "Ready to accept connections");
            startServer(testbed, "sync: Finished with success", "--replicaof", "127.0.0.1", port);
            primaryPorts.add(port);
        }
    }

    @Override
    public List<String> getAddresses(NodeSpec node) {
        return primaryPorts;
    }

    /** Returns the server's port. */
    private static String startServer(Testbed testbed, String readyText, String... options)
            throws IOException, InterruptedException {
        String port = String.valueOf(PeerServers.findFreePort());
        List<String> command = new ArrayList<>(COMMAND);
        command.addAll(List.of("--port", port));
        command.addAll(List.of(options));
        PeerServers.startServer(command, testbed.directory.resolve("valkey-" + port), readyText, testbed.cleanup);
        return port;
    }
}
