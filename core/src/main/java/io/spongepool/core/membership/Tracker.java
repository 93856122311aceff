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
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The state of a seed node: the latest report of each member, served as random samples, and the silent members. */
public final class Tracker {
    private record Entry(NodeSummary summary, long receivedNanos) {}

    private final NodeContext context;
    private final Map<String, Entry> entries = new LinkedHashMap<>();
    private final List<String> addresses = new ArrayList<>();
    private final Map<String, List<String>> addressesByRack = new HashMap<>();
    private final SilentMemberTable silentMembers;
    private long lastExpiryNanos;

    public Tracker(NodeContext context) {
        this.context = context;
        this.silentMembers = new SilentMemberTable(
                context,
                () -> entries.values().stream()
                        .map(entry -> entry.summary().node())
                        .toList());
    }

    /** Returns how long a tracker lists a member after its last report. */
    public static long getReportLifetimeNanos(CoreSettings settings) {
        return 3 * settings.getReportInterval().toNanos() + 3 * Durations.SECOND;
    }

    public SilentMemberTable getSilentMembers() {
        return silentMembers;
    }

    public void onReport(NodeSummary summary) {
        String address = summary.node().address();
        if (entries.size() >= PeerMessage.MAX_MEMBER_COUNT && !entries.containsKey(address)) {
            return;
        }
        if (entries.put(address, new Entry(summary, context.getRunningNanos())) == null) {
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
        return new PeerMessage.SampleReply(request.requestId(), load, entries.size(), members);
    }

    public PeerMessage.SummaryReply createSummaries(PeerMessage.SummaryRequest request, Load load) {
        return new PeerMessage.SummaryReply(
                request.requestId(),
                load,
                entries.values().stream().map(Entry::summary).toList(),
                silentMembers.createRoster());
    }

    public void onTick() {
        long now = context.getRunningNanos();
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
            silentMembers.onExpiry(entry.summary(), entry.receivedNanos());
        }
        silentMembers.onTick();
        if (!expired.isEmpty()) {
            addresses.clear();
            addressesByRack.clear();
            entries.values().forEach(entry -> addToIndexes(entry.summary().node()));
        }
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
