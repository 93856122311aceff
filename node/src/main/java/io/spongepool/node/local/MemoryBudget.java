package io.spongepool.node.local;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that all connections share. An account may grow while it holds less than is free, so busy connections converge
 * on equal shares and leave one share for the next. The last grant may exceed the limit. A user who holds nothing
 * always gets a grant, so that no number of another user's connections can block that user. Thread-safe.
 */
final class MemoryBudget {
    private record Waiter(long bytes, Runnable onGranted) {}

    private final long limitBytes;
    private final Map<Account, Waiter> waiters = new LinkedHashMap<>();
    private final Map<Integer, Long> heldBytesByUser = new HashMap<>();
    private long usedBytes;

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Opens an account that gets no grant beyond the limit. */
    Account openAccount() {
        return new Account(null);
    }

    Account openUserAccount(int userId) {
        return new Account(userId);
    }

    /** Returns whether an account waits that has no bytes of its own to release. */
    synchronized boolean hasStarvedWaiter() {
        return waiters.keySet().stream().anyMatch(account -> account.heldBytes == 0);
    }

    /** One connection's part of the budget. */
    final class Account {
        private final @Nullable Integer userId;
        private long heldBytes;

        private Account(@Nullable Integer userId) {
            this.userId = userId;
        }

        boolean hasRoom() {
            synchronized (MemoryBudget.this) {
                return heldBytes < limitBytes - usedBytes || isUserWithoutBytes();
            }
        }

        boolean isEmpty() {
            synchronized (MemoryBudget.this) {
                return heldBytes == 0;
            }
        }

        /** Charges {@code bytes} whatever the limit. */
        void chargeBytes(long bytes) {
            synchronized (MemoryBudget.this) {
                heldBytes += bytes;
                usedBytes += bytes;
                if (userId != null && heldBytesByUser.merge(userId, bytes, Long::sum) == 0) {
                    heldBytesByUser.remove(userId);
                }
            }
        }

        /**
         * Charges {@code bytes} if the account has room. Otherwise returns false and, if {@code onGranted} is given,
         * charges them later and runs it. It must not block, and an account has one such request at a time.
         */
        boolean acquireBytes(long bytes, @Nullable Runnable onGranted) {
            synchronized (MemoryBudget.this) {
                boolean granted = hasRoom();
                if (granted) {
                    chargeBytes(bytes);
                } else if (onGranted != null) {
                    waiters.put(this, new Waiter(bytes, onGranted));
                }
                return granted;
            }
        }

        void releaseBytes(long bytes) {
            synchronized (MemoryBudget.this) {
                if (bytes > heldBytes) {
                    throw new IllegalStateException("Cannot release " + bytes + " of " + heldBytes + " held bytes");
                }
                chargeBytes(-bytes);
                var entries = waiters.entrySet().iterator();
                while ((usedBytes < limitBytes || isUserWithoutBytes()) && entries.hasNext()) {
                    Map.Entry<Account, Waiter> entry = entries.next();
                    if (entry.getKey().acquireBytes(entry.getValue().bytes(), null)) {
                        entries.remove();
                        entry.getValue().onGranted().run();
                    }
                }
            }
        }

        void cancelWait() {
            synchronized (MemoryBudget.this) {
                waiters.remove(this);
            }
        }

        private boolean isUserWithoutBytes() {
            return userId != null && !heldBytesByUser.containsKey(userId);
        }
    }
}
