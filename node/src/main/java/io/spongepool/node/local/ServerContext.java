package io.spongepool.node.local;

import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.api.GrantService;
import io.spongepool.core.api.SpillService;
import io.spongepool.protocol.SessionId;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * What all connections share.
 *
 * @param appendBudget bounds the bodies of appends that are received and not yet staged
 * @param readBudget bounds the replies that are requested and not yet sent
 * @param attachments the current connection of each session; use it only on the core executor
 */
record ServerContext(
        SpillService spillService,
        GrantService grantService,
        AdminHandler adminHandler,
        TenantService tenantService,
        Executor core,
        Set<Integer> adminUserIds,
        ByteBufAllocator allocator,
        MemoryBudget appendBudget,
        MemoryBudget readBudget,
        TransferDirectory segmentDirectory,
        Map<SessionId, SessionHandler> attachments) {
    TenantService.Requester describeRequester(ClientIdentity client) {
        return new TenantService.Requester(client.userId(), client.processId(), adminUserIds.contains(client.userId()));
    }
}
