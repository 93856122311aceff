package io.spongepool.core.owner.placement;

import io.spongepool.protocol.TierBytes;

/**
 * Decides whether the next staged chunks of a file stay on this node or leave as a stripe. It is a pure function of a
 * snapshot. A path is used if it shortens the sum of the times to write the spill and to read it back. See
 * journal/placement-model.md.
 */
public final class PlacementPlanner {
    /** An idle local disk supplements remote memory if it adds at least 1 / this to the rate. */
    private static final int MAX_SUPPLEMENT_RATE_RATIO = 8;
    /** Local disks that are this many times faster than the link go before remote memory. */
    private static final int DISK_FIRST_RATE_RATIO = 4;

    /** What to do with the next chunks. */
    public enum Action {
        LOCAL,
        /** To the local disks, with a copy in remote memory for the read. */
        LOCAL_WITH_CLEAN_COPY,
        STRIPE,
        WAIT,
        NO_SPACE
    }

    /** Whether a path can take chunks now. */
    public enum Availability {
        /** It takes them without using a disk. */
        IMMEDIATE,
        /** Its queue has room. */
        OPEN,
        BACKED_UP,
        NO_SPACE
    }

    /**
     * The local disk store, or stripes over the holders.
     *
     * @param hasMemory whether chunks would stay in memory
     * @param bytesPerSecond the measured write rate
     */
    public record Path(Availability availability, boolean hasMemory, long bytesPerSecond) {}

    /**
     * The inputs of a decision.
     *
     * @param localContended whether other jobs use the local disks
     * @param cleanCopyPossible whether a holder has memory for a clean copy
     * @param storedBytes what the session has yet to read back
     * @param backlogged whether the session writes faster than its chunks are placed
     */
    public record Snapshot(
            Path local,
            Path remote,
            boolean localContended,
            boolean cleanCopyPossible,
            long linkBytesPerSecond,
            TierBytes storedBytes,
            boolean backlogged,
            boolean strictTierOrder) {}

    private PlacementPlanner() {}

    public static Action planNextChunks(Snapshot snapshot) {
        Path local = snapshot.local();
        Path remote = snapshot.remote();
        // A merge reads both paths at once, so a byte delays it only if its path takes the longer to read.
        double readSecondsGap = getLocalReadSeconds(snapshot) - getRemoteReadSeconds(snapshot);
        boolean cleanCopyGains = snapshot.cleanCopyPossible()
                && !local.hasMemory()
                && readSecondsGap > 0
                && snapshot.linkBytesPerSecond() > local.bytesPerSecond();
        Action toLocal = selectAction(local, cleanCopyGains ? Action.LOCAL_WITH_CLEAN_COPY : Action.LOCAL);
        Action toRemote = selectAction(remote, Action.STRIPE);
        if (toLocal == Action.NO_SPACE || toRemote == Action.NO_SPACE) {
            return toLocal == Action.NO_SPACE ? toRemote : toLocal;
        }
        if (snapshot.strictTierOrder()) {
            return local.hasMemory() || !remote.hasMemory() ? toLocal : toRemote;
        }
        if (local.hasMemory() && local.availability() == Availability.IMMEDIATE) {
            return toLocal;
        }
        // A path that is the faster writer saves more than any delay of the read.
        boolean localFaster = local.bytesPerSecond() >= remote.bytesPerSecond();
        boolean localGains = localFaster
                || (!snapshot.localContended()
                        && (local.hasMemory()
                                || readSecondsGap <= 0
                                || (cleanCopyGains && remote.bytesPerSecond() < snapshot.linkBytesPerSecond() / 2))
                        && (!remote.hasMemory()
                                || local.bytesPerSecond() * MAX_SUPPLEMENT_RATE_RATIO >= remote.bytesPerSecond()));
        boolean remoteGains = !localFaster
                || readSecondsGap >= 0
                || (remote.hasMemory() && snapshot.linkBytesPerSecond() > local.bytesPerSecond());
        boolean localFirst = remote.hasMemory()
                ? !snapshot.localContended()
                        && local.bytesPerSecond() / DISK_FIRST_RATE_RATIO > snapshot.linkBytesPerSecond()
                : localGains;
        Action first = localFirst ? toLocal : toRemote;
        if (first != Action.WAIT || !snapshot.backlogged() || !(localFirst ? remoteGains : localGains)) {
            return first;
        }
        return localFirst ? toRemote : toLocal;
    }

    private static Action selectAction(Path path, Action action) {
        return switch (path.availability()) {
            case IMMEDIATE, OPEN -> action;
            case BACKED_UP -> Action.WAIT;
            case NO_SPACE -> Action.NO_SPACE;
        };
    }

    private static double getLocalReadSeconds(Snapshot snapshot) {
        return (double) snapshot.storedBytes().localDisk() / snapshot.local().bytesPerSecond();
    }

    /** Holders' disks are expected to return chunks at the rate at which they take them. */
    private static double getRemoteReadSeconds(Snapshot snapshot) {
        TierBytes bytes = snapshot.storedBytes();
        return Math.max(
                (double) (bytes.remoteMemory() + bytes.remoteDisk()) / snapshot.linkBytesPerSecond(),
                (double) bytes.remoteDisk() / Math.max(1, snapshot.remote().bytesPerSecond()));
    }
}
