package io.spongepool.core.membership;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.Member;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.Roster;
import io.spongepool.core.message.SilentMember;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.RelayedProblem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The state of a seed node: the latest report of each member, served as random samples, and the silent members. */
public final class Tracker {
    /** After a pause, the reports that arrive within this time may have been sent long before. */
    private static final long BACKLOG_NANOS = Durations.SECOND;

    /** Exceeds the interval of an idle node's ticks. */
    private static final long MIN_PAUSE_NANOS = 1500 * Durations.MILLISECOND;

    /** {@code lossNanos} has the losses in {@code summary}, and when each was first reported. */
    private record Entry(NodeSummary summary, long receivedNanos, Map<Problem, Long> lossNanos) {}

    private final NodeContext context;
    private final Map<String, Entry> entries = new LinkedHashMap<>();
    private final List<String> addresses = new ArrayList<>();
    private final Map<String, List<String>> addressesByRack = new HashMap<>();
    private final SilentMemberTable silentMembers;
    private final TenantLedger tenants;
    private long lastExpiryNanos;
    private long pausedNanos;
    private long backlogEndNanos = Durations.NEVER;

    public Tracker(NodeContext context) {
        this.context = context;
        this.pausedNanos = context.getNanos();
        this.tenants = new TenantLedger(context);
        this.silentMembers = new SilentMemberTable(
                context, () -> entries.values().stream().map(Entry::summary).toList());
    }

    /** Returns how long a tracker lists a member after its last report. */
    public static long getReportLifetimeNanos(CoreSettings settings) {
        return 3 * settings.getReportInterval().toNanos() + 3 * Durations.SECOND;
    }

    public SilentMemberTable getSilentMembers() {
        return silentMembers;
    }

    public TenantLedger getTenants() {
        return tenants;
    }

    public void onReport(NodeSummary summary) {
        String address = summary.node().address();
        if (entries.size() >= PeerMessage.MAX_MEMBER_COUNT && !entries.containsKey(address)) {
            return;
        }
        tenants.onSummary(summary);
        Entry previous = entries.get(address);
        Map<Problem, Long> previousLosses = previous == null ? Map.of() : previous.lossNanos();
        Map<Problem, Long> lossNanos = new LinkedHashMap<>();
        summary.inferDetails().problems().stream()
                .filter(problem -> problem.isLoss()
                        && RelayedProblem.decodeProblem(problem).isEmpty())
                .forEach(loss -> lossNanos.put(loss, previousLosses.getOrDefault(loss, context.getNanos())));
        entries.put(address, new Entry(summary, context.getRunningNanos(), lossNanos));
        if (previous == null) {
            addToIndexes(summary.node());
            silentMembers.onJoin(address);
        }
    }

    /** Samples up to half of the members from the requester's rack, which a uniform sample would rarely include. */
    public PeerMessage.SampleReply createSample(NodeInfo requester, PeerMessage.SampleRequest request, Load load) {
        Set<String> sample = new LinkedHashSet<>();
        drawSample(addressesByRack.getOrDefault(requester.rack(), List.of()), request.count() / 2, sample);
        drawSample(addresses, request.count(), sample);
        List<Member> members = new ArrayList<>();
        for (String address : sample) {
            NodeSummary summary = requireNonNull(entries.get(address)).summary();
            members.add(new Member(summary.node(), summary.load()));
        }
        return new PeerMessage.SampleReply(
                request.requestId(), load, entries.size(), members, tenants.listFirstTenants());
    }

    /** A member that has not reported since a pause of this tracker is also in the roster, as expected to report. */
    public PeerMessage.SummaryReply createSummaries(PeerMessage.SummaryRequest request, Load load) {
        Roster roster = silentMembers.createRoster();
        Stream<SilentMember> unconfirmedMembers = entries.values().stream()
                .filter(entry -> hasJustResumed() || entry.receivedNanos() < backlogEndNanos)
                .map(entry -> new SilentMember(entry.summary().node(), 0, false));
        return new PeerMessage.SummaryReply(
                request.requestId(),
                load,
                entries.values().stream().map(Entry::summary).toList(),
                new Roster(
                        roster.historyMillis(),
                        Stream.concat(roster.members().stream(), unconfirmedMembers)
                                .limit(PeerMessage.MAX_MEMBER_COUNT)
                                .toList()));
    }

    public void onTick() {
        long now = context.getRunningNanos();
        if (hasJustResumed()) {
            backlogEndNanos = now + BACKLOG_NANOS;
        }
        pausedNanos = context.getNanos() - now;
        tenants.onTick();
        if (now - lastExpiryNanos < Durations.SECOND) {
            return;
        }
        lastExpiryNanos = now;
        long lifetimeNanos = getReportLifetimeNanos(context.settings);
        List<Entry> expired = entries.values().stream()
                .filter(entry -> now - entry.receivedNanos() > lifetimeNanos)
                .toList();
        for (Entry entry : expired) {
            entries.remove(entry.summary().node().address());
            silentMembers.onExpiry(entry.summary(), entry.receivedNanos(), entry.lossNanos());
        }
        silentMembers.onTick();
        if (!expired.isEmpty()) {
            addresses.clear();
            addressesByRack.clear();
            entries.values().forEach(entry -> addToIndexes(entry.summary().node()));
        }
    }

    private boolean hasJustResumed() {
        return context.getNanos() - context.getRunningNanos() - pausedNanos > MIN_PAUSE_NANOS;
    }

    private void addToIndexes(NodeInfo node) {
        addresses.add(node.address());
        addressesByRack
                .computeIfAbsent(node.rack(), unused -> new ArrayList<>())
                .add(node.address());
    }

    private void drawSample(List<String> population, int targetSize, Set<String> sample) {
        for (int index = 0; index < population.size() && sample.size() < targetSize; index++) {
            Collections.swap(population, index, context.environment.random().nextInt(index, population.size()));
            sample.add(population.get(index));
        }
    }
}
