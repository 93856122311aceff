package io.spongepool.core.owner;

import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Data chunks of one file and, last, their parity. No two members are on the same remote machine. */
final class Stripe {
    final List<Chunk> members;

    private Stripe(List<Chunk> members) {
        this.members = List.copyOf(members);
    }

    /** Makes {@code members} a stripe. */
    static Stripe join(List<Chunk> members) {
        Stripe stripe = new Stripe(members);
        members.forEach(member -> member.stripe = stripe);
        return stripe;
    }

    Chunk getParity() {
        return members.get(members.size() - 1);
    }

    /** Returns the machines that have, or are about to have, a member other than {@code chunk}. */
    Set<String> getOccupiedMachines(Chunk chunk) {
        Set<String> machines = new HashSet<>();
        for (Chunk member : members) {
            if (member == chunk) {
                continue;
            }
            if (member.location instanceof Location.Remote remote) {
                machines.add(remote.holder().machineId());
            }
            if (member.move != null) {
                machines.addAll(member.move.destinationMachines);
            }
        }
        return machines;
    }

    LogRecord toRecord() {
        OwnedFile file = getParity().file;
        return new LogRecord.StripeCommitted(file.session.number, file.id, Chunk.toStates(members));
    }
}
