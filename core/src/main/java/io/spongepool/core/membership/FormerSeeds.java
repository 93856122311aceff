package io.spongepool.core.membership;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.Member;
import io.spongepool.core.message.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The trackers that were removed from {@code cluster.seeds}. During the rolling restart that applies the change, only they
 * know the nodes that have not restarted, and those nodes ask only them.
 */
public final class FormerSeeds {
    /** The longest rolling restart. It also ends the contact with a cluster that this node has left for another. */
    public static final Duration RETENTION = Duration.ofHours(24);

    private static final long CHECK_INTERVAL_NANOS = 20 * Durations.SECOND;

    /** The first and the last check are further apart than a restart of a tracker takes. */
    private static final int MIN_REDUNDANT_CHECK_COUNT = 3;

    private final NodeContext context;
    private final BiConsumer<List<String>, Consumer<Map<String, Member>>> memberFetcher;
    private List<String> addresses = List.of();

    /** Those that the former seeds listed last, or else that the previous process knew. */
    private List<NodeInfo> members = List.of();

    /** False while the configured seeds may be those of another cluster. */
    private boolean sameCluster;

    private long lastCheckNanos;
    private int redundantCheckCount;

    /** {@code memberFetcher} supplies the members that the given trackers list, by address. */
    FormerSeeds(NodeContext context, BiConsumer<List<String>, Consumer<Map<String, Member>>> memberFetcher) {
        this.context = context;
        this.memberFetcher = memberFetcher;
    }

    List<String> getAddresses() {
        return sameCluster ? addresses : List.of();
    }

    /** Returns the members that may report only to a former seed. */
    List<NodeInfo> getMembers() {
        return getAddresses().isEmpty() ? List.of() : members;
    }

    void setAddresses(List<String> addresses, List<NodeInfo> previousMembers, boolean sameCluster) {
        this.addresses = List.copyOf(addresses);
        this.members = List.copyOf(previousMembers);
        this.sameCluster = sameCluster;
        lastCheckNanos = sameCluster ? context.getRunningNanos() : Durations.NEVER;
    }

    /** Forgets the former seeds once they have no member that the configured ones lack. */
    void onTick() {
        if (addresses.isEmpty() || context.getRunningNanos() - lastCheckNanos < CHECK_INTERVAL_NANOS) {
            return;
        }
        lastCheckNanos = context.getRunningNanos();
        memberFetcher.accept(
                addresses,
                formerMembers -> memberFetcher.accept(
                        context.settings.getSeeds(), current -> compareMembers(formerMembers, current)));
    }

    private void compareMembers(Map<String, Member> formerMembers, Map<String, Member> currentMembers) {
        Set<String> currentAddresses = currentMembers.keySet();
        boolean answered = !formerMembers.isEmpty();
        if (answered) {
            members = formerMembers.values().stream().map(Member::node).toList();
        }
        Set<String> otherAddresses = members.stream()
                .map(NodeInfo::address)
                .filter(address -> !address.equals(context.self.address()))
                .collect(Collectors.toSet());
        // For some seconds, a former seed still lists the previous process of a node that has left too.
        sameCluster |= otherAddresses.stream()
                .anyMatch(address -> isSameProcess(formerMembers.get(address), currentMembers.get(address)));
        if (!answered) {
            sameCluster |= context.settings.getSeeds().stream().anyMatch(otherAddresses::contains);
            // A retired seed never reports to the configured ones.
            addresses.forEach(otherAddresses::remove);
        }
        // Without any answer, this node may be cut off. Without any former member, they are unknown.
        boolean redundant =
                !currentAddresses.isEmpty() && !members.isEmpty() && currentAddresses.containsAll(otherAddresses);
        redundantCheckCount = redundant ? redundantCheckCount + 1 : 0;
        if (redundantCheckCount == MIN_REDUNDANT_CHECK_COUNT || lastCheckNanos >= RETENTION.toNanos()) {
            addresses = List.of();
        }
    }

    private static boolean isSameProcess(@Nullable Member first, @Nullable Member second) {
        return first != null
                && second != null
                && first.load().incarnation() == second.load().incarnation();
    }
}
