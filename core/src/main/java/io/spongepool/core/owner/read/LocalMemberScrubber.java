package io.spongepool.core.owner.read;

import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.VerificationSchedule;
import io.spongepool.core.log.Location;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.SessionTable;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Verifies the stripe members that a repair or a drain has put on the owner itself, which no holder verifies: after a
 * restart, after the failure of a directory, and for a health check.
 */
public final class LocalMemberScrubber {
    private final NodeContext context;
    private final SessionTable sessions;
    private final CopyLedger ledger;
    private final Rebuilder rebuilder;
    private final VerificationSchedule schedule = new VerificationSchedule();
    /** The head is being read. */
    private final Queue<Chunk> pendingMembers = new ArrayDeque<>();

    /** Starts at -1, so that the first tick verifies the restored members. */
    private int failedDirectoryCount = -1;

    public LocalMemberScrubber(NodeContext context, SessionTable sessions, CopyLedger ledger, Rebuilder rebuilder) {
        this.context = context;
        this.sessions = sessions;
        this.ledger = ledger;
        this.rebuilder = rebuilder;
    }

    public void onTick() {
        int previousCount = failedDirectoryCount;
        failedDirectoryCount = context.environment.disk().countFailedDirectories();
        if (failedDirectoryCount > previousCount) {
            forEachLocalMember(this::markIfInFailedDirectory);
        }
        if (previousCount < 0) {
            requestVerification();
        }
    }

    /** Verifies all local members, unless that is in progress or recent. */
    public void requestVerification() {
        if (schedule.isPassDue(context.getNanos())) {
            schedule.startPass(context.getNanos());
            forEachLocalMember(pendingMembers::add);
            verifyNextMember();
        }
    }

    public int countPendingMembers() {
        return pendingMembers.size();
    }

    private void verifyNextMember() {
        while (!pendingMembers.isEmpty() && !isLocalMember(pendingMembers.element())) {
            pendingMembers.remove();
        }
        if (pendingMembers.isEmpty()) {
            schedule.finishPass(context.getNanos());
            return;
        }
        rebuilder.verifyCopy(pendingMembers.element(), intact -> {
            markIfInFailedDirectory(pendingMembers.remove());
            verifyNextMember();
        });
    }

    /** The page cache may still have such a member, but the kernel can drop it at any time. */
    private void markIfInFailedDirectory(Chunk member) {
        if (member.getLocation() instanceof Location.LocalDisk slot
                && context.environment.disk().isInFailedDirectory(slot.address())) {
            ledger.markDamaged(member, slot);
        }
    }

    private void forEachLocalMember(Consumer<Chunk> action) {
        for (Session session : sessions.getSessions()) {
            for (OwnedFile file : session.getFiles().values()) {
                file.forEachChunk(chunk -> {
                    if (isLocalMember(chunk)) {
                        action.accept(chunk);
                    }
                });
            }
        }
    }

    private static boolean isLocalMember(Chunk chunk) {
        return chunk.getStripe() != null && chunk.getLocation() instanceof Location.LocalDisk;
    }
}
