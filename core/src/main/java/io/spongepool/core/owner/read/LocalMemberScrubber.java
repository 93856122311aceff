package io.spongepool.core.owner.read;

import io.spongepool.core.common.DeviceCopyVerifier;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.VerificationSchedule;
import io.spongepool.core.log.Location;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.session.Chunk;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Verifies the stripe members that a repair or a drain has put on the owner itself, which no holder verifies: after a
 * restart, after the failure of a directory, and for a health check.
 */
public final class LocalMemberScrubber {
    private final NodeContext context;
    private final CopyLedger ledger;
    private final Rebuilder rebuilder;
    private final VerificationSchedule schedule = new VerificationSchedule();
    /** The head is being read. */
    private final Queue<Chunk> pendingMembers = new ArrayDeque<>();

    /** Starts at -1, so that the first tick verifies the restored members. */
    private int failedDirectoryCount = -1;

    public LocalMemberScrubber(NodeContext context, CopyLedger ledger, Rebuilder rebuilder) {
        this.context = context;
        this.ledger = ledger;
        this.rebuilder = rebuilder;
    }

    public void onTick() {
        int previousCount = failedDirectoryCount;
        failedDirectoryCount = context.environment.disk().countFailedDirectories();
        if (failedDirectoryCount > previousCount) {
            ledger.getLocalMembers().forEach(this::markIfInFailedDirectory);
        }
        if (previousCount < 0) {
            requestVerification();
        }
    }

    /** Verifies all local members, unless that is in progress or recent. */
    public void requestVerification() {
        if (schedule.isPassDue(context.getNanos())) {
            schedule.startPass(context.getNanos());
            pendingMembers.addAll(ledger.getLocalMembers());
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
        Chunk member = pendingMembers.element();
        long address = ((Location.LocalDisk) member.getLocation()).address();
        boolean cached = context.environment.disk().isKeptInCache(address);
        Runnable finishMember = () -> {
            markIfInFailedDirectory(pendingMembers.remove());
            verifyNextMember();
        };
        rebuilder.verifyCopy(member, intact -> {
            if (intact && cached && !member.isDamaged() && isAtAddress(member, address)) {
                verifyDeviceCopy(member, address, finishMember);
            } else {
                finishMember.run();
            }
        });
    }

    private void verifyDeviceCopy(Chunk member, long address, Runnable onComplete) {
        DeviceCopyVerifier.verifySlot(context, address, member.getStoredLength(), member.getChecksum(), result -> {
            if (isAtAddress(member, address) && result == DeviceCopyVerifier.Result.CORRUPT) {
                ledger.markCorrupt(member, member.getLocation());
            } else if (isAtAddress(member, address) && result == DeviceCopyVerifier.Result.UNREADABLE) {
                ledger.markDamaged(member, member.getLocation());
            }
            onComplete.run();
        });
    }

    /** An eviction changes the location of {@code member}, but not its address. */
    private static boolean isAtAddress(Chunk member, long address) {
        return member.getLocation() instanceof Location.LocalDisk slot && slot.address() == address;
    }

    /** The page cache may still have such a member, but the kernel can drop it at any time. */
    private void markIfInFailedDirectory(Chunk member) {
        if (member.getLocation() instanceof Location.LocalDisk slot
                && context.environment.disk().isInFailedDirectory(slot.address())) {
            ledger.markDamaged(member, slot);
        }
    }

    private static boolean isLocalMember(Chunk chunk) {
        return chunk.getStripe() != null && chunk.getLocation() instanceof Location.LocalDisk;
    }
}
