package io.spongepool.core.api;

import io.spongepool.protocol.SessionId;

/**
 * The durable identity of a session.
 *
 * @param token the secret with which the client reattaches
 * @param containerId the YARN container of the task, or empty
 * @param processId the task's process, or 0 if the node cannot see it
 * @param processStartTime distinguishes the process from a later one with the same id
 */
public record SessionDescriptor(
        SessionId id,
        Token token,
        String taskName,
        String containerId,
        int userId,
        long processId,
        long processStartTime) {
    /** A random 128-bit secret. */
    public record Token(long high, long low) {
        /** Compares in constant time. */
        public boolean matches(Token other) {
            return ((high ^ other.high) | (low ^ other.low)) == 0;
        }

        @Override
        public String toString() {
            return "Token[redacted]";
        }
    }
}
