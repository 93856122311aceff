package io.spongepool.core.membership;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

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
    private long lastCheckNanos;
    private int redundantCheckCount;

    /** {@code memberFetcher} supplies the members that the given trackers list, by address. */
    FormerSeeds(NodeContext context, BiConsumer<List<String>, Consumer<Map<String, Member>>> memberFetcher) {
        this.context = context;
        this.memberFetcher = memberFetcher;
    }

    List<String> getAddresses() {
        return addresses;
    }

    void setAddresses(List<String> addresses) {
        this.addresses = List.copyOf(addresses);
    }

    /** Forgets the former seeds once they list no member that the configured ones lack. */
    void onTick() {
        if (addresses.isEmpty() || context.getRunningNanos() - lastCheckNanos < CHECK_INTERVAL_NANOS) {
            return;
        }
        lastCheckNanos = context.getRunningNanos();
        memberFetcher.accept(
                addresses,
                formerMembers -> memberFetcher.accept(context.settings.getSeeds(), members -> {
                    // Without any answer, this node may be cut off.
                    boolean redundant = !members.isEmpty() && members.keySet().containsAll(formerMembers.keySet());
                    redundantCheckCount = redundant ? redundantCheckCount + 1 : 0;
                    if (redundantCheckCount == MIN_REDUNDANT_CHECK_COUNT || lastCheckNanos >= RETENTION.toNanos()) {
                        addresses = List.of();
                    }
                }));
    }
}
