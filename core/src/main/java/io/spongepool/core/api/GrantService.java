package io.spongepool.core.api;

import io.spongepool.protocol.GrantRequest;
import io.spongepool.protocol.SessionId;
import java.util.List;
import java.util.function.Consumer;

/** Limits and counts the bytes that local tasks keep in their own files. Call every method on the core executor. */
public interface GrantService {
    /** Returns what a new session may use without asking. */
    long getInitialGrantBytes();

    /** Records a session's usage. The result is its new grant, which replaces the previous one. */
    void updateGrant(SessionId id, GrantRequest request, Callback<Long> callback);

    List<SessionId> listSessionIds();

    /** {@code listener} runs after a session has ended, for any reason. */
    void addSessionEndListener(Consumer<SessionId> listener);
}
