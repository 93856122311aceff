package io.spongepool.core.owner.session;

import io.spongepool.core.common.FailureDomainSet;
import io.spongepool.core.common.MachineTable;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Data chunks of one file and, last, their parity. No two members are placed in the same failure domain. */
public final class Stripe {
    private final Chunk firstMember;
    private final Chunk parity;

    /** Null if there are only those two, as in each small file. */
    private final @Nullable List<Chunk> wideMembers;

    private Stripe(List<Chunk> members) {
        firstMember = members.get(0);
        parity = members.get(members.size() - 1);
        wideMembers = members.size() == 2 ? null : List.copyOf(members);
    }

    public List<Chunk> getMembers() {
        return wideMembers == null ? List.of(firstMember, parity) : wideMembers;
    }

    /** Makes {@code members} a stripe. */
    public static Stripe join(List<Chunk> members) {
        Stripe stripe = new Stripe(members);
        stripe.attachMembers();
        return stripe;
    }

    /** Creates a stripe with a new, empty parity chunk. {@code dataChunks} keep their stripe until {@link #attachMembers}. */
    public static Stripe createWithParity(List<Chunk> dataChunks) {
        Chunk first = dataChunks.get(0);
        List<Chunk> members = new ArrayList<>(dataChunks);
        members.add(new Chunk(first.getFile(), -1 - first.getIndex()));
        Stripe stripe = new Stripe(members);
        stripe.getParity().setStripe(stripe);
        return stripe;
    }

    public void attachMembers() {
        getMembers().forEach(member -> member.setStripe(this));
    }

    public List<Chunk> getDataChunks() {
        return wideMembers == null ? List.of(firstMember) : wideMembers.subList(0, wideMembers.size() - 1);
    }

    public Chunk getParity() {
        return parity;
    }

    /** Returns the offset in the file after the last data member. */
    public long getDataEndOffset() {
        long endOffset = 0;
        for (Chunk member : getDataChunks()) {
            endOffset = Math.max(endOffset, member.getEndOffset());
        }
        return endOffset;
    }

    /** Returns the failure domains that have, or are about to have, a member other than {@code chunk}. */
    public FailureDomainSet getOccupiedDomains(Chunk chunk, NodeContext context, boolean racksSeparated) {
        FailureDomainSet domains = new FailureDomainSet(context, racksSeparated);
        for (Chunk member : getMembers()) {
            if (member == chunk) {
                continue;
            }
            if (member.getLocation() instanceof Location.Remote remote) {
                domains.addNode(remote.holder());
            }
            if (member.getMove() != null) {
                member.getMove().getDestinationHolders().forEach(domains::addNode);
            }
        }
        return domains;
    }

    /** Returns the members that are in the rack of an earlier member, unless that is {@code ownRack}. */
    public List<Chunk> listRackSharingMembers(String ownRack) {
        Set<String> racks = new HashSet<>();
        List<Chunk> sharingMembers = new ArrayList<>();
        for (Chunk member : getMembers()) {
            if (member.getLocation() instanceof Location.Remote remote
                    && !remote.holder().rack().equals(ownRack)
                    && !racks.add(remote.holder().rack())) {
                sharingMembers.add(member);
            }
        }
        return sharingMembers;
    }

    /** Returns whether {@code chunk} is on the remote machine of another member, as after a change of machine.id or an upgrade. */
    public boolean sharesMachine(Chunk chunk, MachineTable machines) {
        if (chunk.getLocation() instanceof Location.Remote remote) {
            for (Chunk member : getMembers()) {
                if (member != chunk
                        && member.getLocation() instanceof Location.Remote other
                        && machines.resolveMachineId(other.holder())
                                .equals(machines.resolveMachineId(remote.holder()))) {
                    return true;
                }
            }
        }
        return false;
    }

    public LogRecord toRecord() {
        return toRecord(List.of(this));
    }

    /** Returns one record that commits {@code stripes}, which are of one file. */
    public static LogRecord toRecord(List<Stripe> stripes) {
        OwnedFile file = stripes.get(0).getParity().getFile();
        List<Chunk> chunks = new ArrayList<>();
        stripes.forEach(stripe -> chunks.addAll(stripe.getMembers()));
        return new LogRecord.StripeCommitted(file.getSession().getNumber(), file.getId(), Chunk.toStates(chunks));
    }
}
