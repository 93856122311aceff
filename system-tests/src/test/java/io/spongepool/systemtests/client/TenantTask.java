package io.spongepool.systemtests.client;

import io.spongepool.client.AdminClient;
import io.spongepool.client.CapacityExceededException;
import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Arguments: the node's socket, a number of MiB, and optionally a tenant to claim and a process other than its own for it. It writes until a refusal, prints the MiB
 * that it has written, and verifies them when its standard input ends.
 */
final class TenantTask {
    private static final int FILE_MEBIBYTES = 8;

    private TenantTask() {}

    public static void main(String[] arguments) throws IOException {
        Path socket = Path.of(arguments[0]);
        if (arguments.length > 2) {
            try (AdminClient admin = AdminClient.open(socket)) {
                admin.assignTenant(arguments[2], (int)
                        (arguments.length > 3
                                ? Long.parseLong(arguments[3])
                                : ProcessHandle.current().pid()));
            }
        }
        try (SpillSession session = SpillSession.open(socket, "task")) {
            List<SpillFile> files = new ArrayList<>();
            String refusal = "";
            try {
                while (files.size() * FILE_MEBIBYTES < Integer.parseInt(arguments[1])) {
                    files.add(TestFiles.writeFile(session, files.size(), FILE_MEBIBYTES * TestFiles.MIB));
                }
            } catch (CapacityExceededException e) {
                refusal = " " + e.getMessage();
            }
            System.out.println(files.size() * FILE_MEBIBYTES + refusal);
            System.in.readAllBytes();
            for (int seed = 0; seed < files.size(); seed++) {
                TestFiles.verifyFile(files.get(seed), seed, FILE_MEBIBYTES * TestFiles.MIB);
            }
        }
        System.out.println("succeeded");
    }
}
