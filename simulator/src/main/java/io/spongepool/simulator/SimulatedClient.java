package io.spongepool.simulator;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.api.SpillService;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.GrantRequest;
import io.spongepool.protocol.SessionId;
import io.spongepool.simulator.model.Content;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedProcess;
import io.spongepool.simulator.model.Violation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A session's connection. Like the real client, it reattaches after a restart and replays unanswered requests. */
final class SimulatedClient {
    final SimulatedOwnFiles ownFiles;

    private final SimulatedNode node;
    private final SessionDescriptor descriptor;
    private final Set<Request<?>> pendingRequests = new LinkedHashSet<>();
    private final Consumer<Failure> sessionLossHandler;
    private final long processId;
    private boolean opened;

    private final class Request<T> implements Callback<T> {
        private final BiConsumer<SpillService, Callback<T>> call;
        private final Callback<T> callback;

        Request(BiConsumer<SpillService, Callback<T>> call, Callback<T> callback) {
            this.call = call;
            this.callback = callback;
        }

        void send() {
            node.execute(core -> call.accept(core.getSpillService(), this));
        }

        @Override
        public void onSuccess(T result) {
            markAnswered();
            callback.onSuccess(result);
        }

        @Override
        public void onFailure(Failure failure) {
            markAnswered();
            callback.onFailure(failure);
        }

        private void markAnswered() {
            Violation.check(pendingRequests.remove(this), "Accounting: a request is answered twice");
        }
    }

    SimulatedClient(SimulatedNode node, long processId, Consumer<Failure> sessionLossHandler) {
        this.node = node;
        this.processId = processId;
        // A task in another PID namespace is known only by its connection.
        long visibleProcessId = node.queue.drawBoolean(0.25) ? 0 : processId;
        this.descriptor = new SessionDescriptor(
                new SessionId(0, processId),
                new SessionDescriptor.Token(1, processId),
                "task-" + processId,
                "",
                1000,
                visibleProcessId,
                0);
        this.sessionLossHandler = sessionLossHandler;
        this.ownFiles = new SimulatedOwnFiles(node, descriptor.id());
        node.tasks.put(processId, this::connectSession);
        connectSession();
    }

    boolean hasPendingRequests() {
        return !pendingRequests.isEmpty();
    }

    /** Returns the bytes that a range of a file must have. */
    Content getContent(long fileId, long offset, int length) {
        return Content.ofSource(getSource(fileId), offset, length);
    }

    long getSource(long fileId) {
        return (processId << 32) + fileId;
    }

    void append(long fileId, long offset, int length, boolean seal, Callback<Long> callback) {
        submitRequest(
                (service, reply) -> service.append(
                        descriptor.id(),
                        fileId,
                        offset,
                        node.process.createPayload(getContent(fileId, offset, length)),
                        seal,
                        reply),
                callback);
    }

    /** The result is false if the bytes have injected corruption. Any other wrong byte is a violation. */
    void read(long fileId, long offset, int length, ReadMode mode, Callback<Boolean> callback) {
        this.<List<Payload>>submitRequest(
                (service, reply) -> service.read(descriptor.id(), fileId, offset, length, mode, reply),
                Callback.of(
                        parts -> {
                            List<Content> contents = parts.stream()
                                    .map(SimulatedProcess::consumeReadResult)
                                    .filter(Objects::nonNull)
                                    .toList();
                            if (contents.size() < parts.size()) {
                                Violation.check(mode != ReadMode.REPEAT, "Liveness: a repeated read is not intact");
                                read(fileId, offset, length, ReadMode.REPEAT, callback);
                                return;
                            }
                            Content actual =
                                    contents.stream().reduce(Content::concat).orElseThrow();
                            Content expected = getContent(fileId, offset, length);
                            Violation.check(
                                    actual.removeCorruption().equals(expected),
                                    "P2: a read returns {0} instead of {1}",
                                    actual,
                                    expected);
                            callback.onSuccess(actual.equals(expected));
                        },
                        callback::onFailure));
    }

    void assignTenant(String tenant) {
        node.execute(core -> core.getAdminService().assignTenant(descriptor.id(), tenant));
    }

    void setExpectedBytes(long bytes) {
        node.execute(core -> core.getSpillService().setExpectedBytes(descriptor.id(), bytes));
    }

    /** Changes only the node's accounting, unlike {@link #ownFiles}. */
    void updateGrant(GrantRequest request, Callback<Long> callback) {
        updateGrant(request, false, callback);
    }

    void updateGrant(GrantRequest request, boolean expiring, Callback<Long> callback) {
        node.execute(core -> core.getGrantService().updateGrant(descriptor.id(), request, expiring, callback));
    }

    void delete(long fileId) {
        this.<Long>submitRequest(
                (service, reply) -> {
                    service.deleteFile(descriptor.id(), fileId);
                    reply.onSuccess(fileId);
                },
                Callback.of(unused -> {}, sessionLossHandler));
    }

    /** {@code onAnswer} runs once the node has applied the discard. */
    void discardPrefix(long fileId, long endOffset, Runnable onAnswer) {
        this.<Long>submitRequest(
                (service, reply) -> {
                    Failure refusal = service.discardPrefix(descriptor.id(), fileId, endOffset);
                    if (refusal == null) {
                        reply.onSuccess(endOffset);
                    } else {
                        reply.onFailure(refusal);
                    }
                },
                Callback.of(unused -> onAnswer.run(), sessionLossHandler));
    }

    /** Ends the task's process, with or without closing the session. */
    void exit(boolean closeSession) {
        node.tasks.remove(processId);
        if (closeSession) {
            ownFiles.deleteFraction(1);
        }
        node.execute(core -> {
            if (closeSession) {
                core.getSpillService().closeSession(descriptor.id());
            } else {
                core.getSpillService().detachSession(descriptor.id());
            }
        });
    }

    private <T> void submitRequest(BiConsumer<SpillService, Callback<T>> call, Callback<T> callback) {
        Request<T> request = new Request<>(call, callback);
        pendingRequests.add(request);
        request.send();
    }

    private void connectSession() {
        Callback<SessionStatus> callback = Callback.of(status -> opened = true, sessionLossHandler);
        node.execute(core -> {
            if (opened) {
                core.getSpillService()
                        .attachSession(descriptor.id(), descriptor.token(), descriptor.userId(), callback);
            } else {
                core.getSpillService().openSession(descriptor, callback);
            }
        });
        if (node.taskDirectory.enabled) {
            ownFiles.reportUsage();
        }
        pendingRequests.forEach(Request::send);
    }
}
