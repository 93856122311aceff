package io.spongepool.core.membership;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.Member;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.port.Network;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports this node to the trackers and keeps a bounded view of the cluster that outlives them. */
public final class Membership {
    private static final int MAX_VIEW_SIZE = 256;
    /** A node that has been silent for less than this may only be restarting. */
    public static final long RESTART_NANOS = 35 * Durations.SECOND;

    private static final int MAX_TRACKER_SILENCE_SECONDS = 30;
    private static final long START_UP_NANOS = 10 * Durations.SECOND;
    private static final long START_UP_SAMPLE_INTERVAL_NANOS = 400 * Durations.MILLISECOND;
    private static final long ACTIVE_SAMPLE_INTERVAL_NANOS = Durations.SECOND;
    private static final long IDLE_SAMPLE_INTERVAL_NANOS = 5 * Durations.SECOND;

    private final NodeContext context;
    private final RequestTable requests;
    private final Supplier<NodeSummary> summarySupplier;
    private final List<String> seeds;
    private final FormerSeeds formerSeeds;
    private final Map<String, Member> view = new LinkedHashMap<>();
    private Consumer<List<Member>> sampleListener = unused -> {};
    private volatile List<NodeInfo> knownMembers = List.of();

    /** Those that the previous process knew, if it had the same seeds. */
    private List<NodeInfo> previousMembers = List.of();

    private List<String> sampledTenants = List.of();
    private int seedIndex;
    private boolean tracker;
    private int memberCount = 1;
    private boolean sampling;
    private boolean retired;
    private long lastReportNanos = Durations.NEVER;
    private long lastSampleNanos = Durations.NEVER;
    private long lastAnswerNanos;

    /** Initially the start, since this process does not know of earlier outages. */
    private long trackerOutageEndNanos;

    private long trackerIncarnation;
    private long trackerFirstAnswerNanos;
    private boolean converged;

    public Membership(NodeContext context, RequestTable requests, Supplier<NodeSummary> summarySupplier) {
        this.context = context;
        this.requests = requests;
        this.summarySupplier = summarySupplier;
        this.seeds = List.copyOf(context.settings.getSeeds());
        this.formerSeeds = new FormerSeeds(context, this::fetchMembers);
        this.seedIndex = context.environment.random().nextInt(Math.max(1, seeds.size()));
        context.problems.addSource(this::listProblems);
        context.problems.addSource(this::listRejectingSeeds);
    }

    public void setSampleListener(Consumer<List<Member>> listener) {
        sampleListener = listener;
    }

    public void onTick() {
        // Nodes that start together miss each other's first reports.
        boolean startingUp = context.getRunningNanos() < START_UP_NANOS;
        long reportIntervalNanos = startingUp
                ? START_UP_SAMPLE_INTERVAL_NANOS
                : context.settings.getReportInterval().toNanos();
        if (context.getNanos() - lastReportNanos >= reportIntervalNanos) {
            sendReport();
        }
        formerSeeds.onTick();
        sampleIfOlderThan(startingUp ? START_UP_SAMPLE_INTERVAL_NANOS : IDLE_SAMPLE_INTERVAL_NANOS);
    }

    /** Reports a change at once: a drained node without sessions may be stopped at any time, and is then not down. */
    public void setRetired(boolean retired) {
        if (retired != this.retired) {
            this.retired = retired;
            sendReport();
        }
    }

    private void sendReport() {
        lastReportNanos = context.getNanos();
        sendToTrackers(new PeerMessage.Report(summarySupplier.get()));
    }

    public void sendToTrackers(PeerMessage message) {
        listTrackers().forEach(seed -> context.environment.network().send(seed, message));
    }

    /** Returns the size of the cluster as of the last sample. */
    public int getMemberCount() {
        return memberCount;
    }

    /** Returns whether the cluster had another tenant than {@code tenant} at the last sample. */
    public boolean knowsOtherTenant(String tenant) {
        return sampledTenants.stream().anyMatch(name -> !name.equals(tenant));
    }

    /** Fetches a new sample unless the last one is recent. Owners call it while they place chunks. */
    public void refreshSample() {
        sampleIfOlderThan(ACTIVE_SAMPLE_INTERVAL_NANOS);
    }

    /** Lists the other members that any tracker or the cached view knows. One tracker alone may have just restarted. */
    public void listAllMembers(Consumer<Collection<Member>> callback) {
        Map<String, Member> members = listCachedMembers();
        // No tracker may ever answer this process.
        if (!converged) {
            addAbsentMembers(members, previousMembers);
        }
        fetchMembers(listTrackers(), listed -> {
            listed.remove(context.self.address());
            members.putAll(listed);
            callback.accept(members.values());
        });
    }

    /**
     * Also uses the trackers at {@code addresses}, from an earlier configuration, and their {@code previousMembers}, while some
     * member depends on them. A {@code drained} node may have left that cluster, so it first needs a member of both.
     * Without such addresses, the {@code previousMembers} are used until a tracker has had time to list them.
     */
    public void setFormerSeeds(List<String> addresses, List<NodeInfo> previousMembers, boolean drained) {
        formerSeeds.setAddresses(addresses, previousMembers, !drained);
        if (addresses.isEmpty() && !seeds.isEmpty()) {
            this.previousMembers = List.copyOf(previousMembers);
        }
    }

    /** Returns some other members as of a recent sample. Thread-safe. */
    public List<NodeInfo> getKnownMembers() {
        return knownMembers;
    }

    private Map<String, Member> listCachedMembers() {
        Map<String, Member> members = new LinkedHashMap<>(view);
        addAbsentMembers(members, formerSeeds.getMembers());
        return members;
    }

    private void addAbsentMembers(Map<String, Member> members, List<NodeInfo> nodes) {
        nodes.forEach(node -> members.putIfAbsent(node.address(), new Member(node, Load.NONE)));
        members.remove(context.self.address());
    }

    private List<String> listTrackers() {
        return Stream.concat(seeds.stream(), formerSeeds.getAddresses().stream())
                .toList();
    }

    private void fetchMembers(List<String> trackers, Consumer<Map<String, Member>> callback) {
        Map<String, Member> members = new LinkedHashMap<>();
        int[] pendingCount = {trackers.size()};
        if (trackers.isEmpty()) {
            callback.accept(members);
        }
        for (String tracker : trackers) {
            requests.sendToSeed(
                    tracker, id -> new PeerMessage.SampleRequest(id, PeerMessage.MAX_MEMBER_COUNT), reply -> {
                        if (reply instanceof PeerMessage.SampleReply sample) {
                            sample.members()
                                    .forEach(member -> members.put(member.node().address(), member));
                        }
                        if (--pendingCount[0] == 0) {
                            callback.accept(members);
                        }
                    });
        }
    }

    /** Returns false after a start, until a tracker has had time to hear from every member or is presumed dead. */
    public boolean hasConverged() {
        return converged || seeds.isEmpty() || context.getRunningNanos() >= RESTART_NANOS;
    }

    /** Records that this node has received a report. The seeds may name it by another address than its own. */
    public void markAsTracker() {
        tracker = true;
    }

    public boolean isTracker() {
        return tracker;
    }

    /** Returns whether this node may have been without an answer of any tracker during the last {@code nanos}. */
    public boolean hadTrackerOutageWithin(long nanos) {
        return isTrackerOverdue() || context.getRunningNanos() - trackerOutageEndNanos < nanos;
    }

    private boolean isTrackerOverdue() {
        return context.getRunningNanos() - lastAnswerNanos > 2 * IDLE_SAMPLE_INTERVAL_NANOS;
    }

    /** Asks all trackers, since each may have missed members. Fails if none answers. */
    public void fetchClusterView(Callback<ClusterView> callback) {
        if (seeds.isEmpty()) {
            callback.onSuccess(new ClusterView(List.of(summarySupplier.get()), null));
        } else {
            new ViewQuery(callback).sendRequests();
        }
    }

    public void updateGauges() {
        context.metrics.set(Metric.KNOWN_MEMBERS, memberCount);
        context.metrics.set(Metric.TRACKER_SILENCE_SECONDS, getTrackerSilenceSeconds());
    }

    private long getTrackerSilenceSeconds() {
        return seeds.isEmpty() ? 0 : (context.getRunningNanos() - lastAnswerNanos) / Durations.SECOND;
    }

    private List<Problem> listProblems() {
        return getTrackerSilenceSeconds() > MAX_TRACKER_SILENCE_SECONDS
                ? List.of(Problem.createWarning(
                        "No tracker",
                        "No tracker has answered for " + getTrackerSilenceSeconds()
                                + " s; check cluster.seeds and the log"))
                : List.of();
    }

    private List<Problem> listRejectingSeeds() {
        return seeds.stream()
                .filter(seed -> context.environment.network().getDialFailure(seed) == Network.DialFailure.REJECTED)
                .map(seed -> Problem.createWarning(
                        "Seed handshake failed",
                        "The TLS handshake with seed " + seed
                                + " fails; both nodes need the same tls.enabled and credentials of the same cluster"))
                .toList();
    }

    private void sampleIfOlderThan(long intervalNanos) {
        if (sampling || seeds.isEmpty() || context.getNanos() - lastSampleNanos < intervalNanos) {
            return;
        }
        sampling = true;
        lastSampleNanos = context.getNanos();
        int count = Math.min(PeerMessage.MAX_MEMBER_COUNT, context.settings.getWorkingSetSize() + 16);
        requests.sendToSeed(seeds.get(seedIndex), id -> new PeerMessage.SampleRequest(id, count), reply -> {
            sampling = false;
            if (reply instanceof PeerMessage.SampleReply sample) {
                onSample(sample);
            } else {
                seedIndex = (seedIndex + 1) % seeds.size();
            }
        });
    }

    private void onSample(PeerMessage.SampleReply sample) {
        if (isTrackerOverdue()) {
            trackerOutageEndNanos = context.getRunningNanos();
        }
        lastAnswerNanos = context.getRunningNanos();
        if (sample.load().incarnation() != trackerIncarnation) {
            trackerIncarnation = sample.load().incarnation();
            trackerFirstAnswerNanos = lastAnswerNanos;
        }
        converged |= lastAnswerNanos - trackerFirstAnswerNanos
                > context.settings.getReportInterval().toNanos() + Durations.SECOND;
        memberCount = Math.max(1, sample.memberCount());
        sampledTenants = sample.tenants();
        List<Member> members = excludeSelf(sample);
        for (Member member : members) {
            view.remove(member.node().address());
            view.put(member.node().address(), member);
        }
        while (view.size() > MAX_VIEW_SIZE) {
            view.remove(view.keySet().iterator().next());
        }
        knownMembers = listCachedMembers().values().stream().map(Member::node).toList();
        sampleListener.accept(members);
    }

    private List<Member> excludeSelf(PeerMessage.SampleReply sample) {
        return sample.members().stream()
                .filter(member -> !member.node().address().equals(context.self.address()))
                .toList();
    }

    private final class ViewQuery {
        /** How long the other trackers may take after the first answer. A paused one must not delay every query. */
        private static final long GRACE_PERIOD_NANOS = 500 * Durations.MILLISECOND;

        private final Callback<ClusterView> callback;
        private final List<PeerMessage.SummaryReply> replies = new ArrayList<>();
        private final List<String> unansweredSeeds = new ArrayList<>(seeds);
        private int pendingCount = listTrackers().size();
        private boolean finished;

        ViewQuery(Callback<ClusterView> callback) {
            this.callback = callback;
        }

        void sendRequests() {
            listTrackers()
                    .forEach(seed ->
                            requests.sendToSeed(seed, PeerMessage.SummaryRequest::new, reply -> onReply(seed, reply)));
        }

        private void onReply(String seed, PeerMessage.@Nullable Reply reply) {
            if (reply instanceof PeerMessage.SummaryReply summaries) {
                if (unansweredSeeds.remove(seed)) {
                    replies.add(summaries);
                    context.schedule(GRACE_PERIOD_NANOS, this::finishQuery);
                } else {
                    // A former seed takes every member that has left it for silent.
                    replies.add(new PeerMessage.SummaryReply(
                            summaries.requestId(), summaries.load(), summaries.summaries(), null));
                }
            }
            if (--pendingCount == 0) {
                finishQuery();
            }
        }

        private void finishQuery() {
            if (finished) {
                return;
            }
            finished = true;
            if (unansweredSeeds.size() == seeds.size()) {
                callback.onFailure(new Failure(
                        Failure.Kind.UNAVAILABLE, "No tracker answers; the seeds are " + String.join(", ", seeds)));
            } else {
                callback.onSuccess(ClusterView.mergeReplies(replies, unansweredSeeds));
            }
        }
    }
}
