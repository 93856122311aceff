package io.spongepool.node.local;

import static java.util.Objects.requireNonNull;

import io.spongepool.protocol.ErrorCode;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Serves one connection's administrative requests. */
record AdminRequests(ClientIdentity client, ServerContext server, ReplyWriter replies) {
    void serveRequest(FrameHeader request, String name) {
        // The tenant service checks the permission for an assignment.
        boolean restricted = request.type() != MessageType.GET_STATUS && request.type() != MessageType.ASSIGN_TENANT;
        if (restricted && !server.adminUserIds().contains(client.userId())) {
            replies.sendError(
                    request,
                    ErrorCode.ACCESS_DENIED,
                    "Permission denied for user id " + Integer.toUnsignedString(client.userId())
                            + ": only root, the node's user and configured administrators may change the node's state");
            return;
        }
        AdminHandler handler = server.adminHandler();
        CompletableFuture<?> result = switch (request.type()) {
            case GET_STATUS -> handler.getStatus(name);
            case SET_LEND_LIMIT -> handler.setLendLimit(request.offset());
            case DRAIN -> handler.drain();
            case CLOSE_CONTAINER_SESSIONS -> handler.closeContainerSessions(name);
            case END_SESSION -> handler.endSession(name);
            case DISMISS_NODE -> handler.dismissNode(name);
            case RESERVE_MEMORY -> handler.reserveMemory(name, request.offset());
            case ASSIGN_TENANT ->
                server.tenantService().assignTenant(server.describeRequester(client), name, request.offset());
            default -> throw new IllegalArgumentException(request.type() + " is not an administrative request");
        };
        var unused = result.whenComplete((value, error) -> {
            if (error == null) {
                replies.sendSuccess(request, StandardCharsets.UTF_8.encode(value instanceof String text ? text : ""));
            } else {
                Throwable cause = error instanceof CompletionException ? requireNonNull(error.getCause()) : error;
                replies.sendError(
                        request,
                        cause instanceof SecurityException ? ErrorCode.ACCESS_DENIED : ErrorCode.INVALID_REQUEST,
                        Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
            }
        });
    }
}
