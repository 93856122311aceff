package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "assign-tenant", description = "Assign the sessions of a process and its descendants to a tenant.")
final class AssignTenantCommand implements Callable<Integer> {
    @Mixin
    NodeConnection connection = new NodeConnection();

    @Parameters(index = "0", paramLabel = "TENANT", description = "KIND:NAME, such as team:search.")
    String tenant = "";

    // picocli prints "$$" as "$".
    @Parameters(index = "1", paramLabel = "PID", description = "A running process on this machine, such as $$$$.")
    int processId;

    @Override
    public Integer call() throws IOException {
        try (AdminClient admin = connection.connect()) {
            admin.assignTenant(tenant.strip(), processId);
        }
        return 0;
    }
}
