package io.spongepool.node;

import io.spongepool.core.admin.ClusterAdministration;
import io.spongepool.core.api.Callback;
import io.spongepool.core.common.Durations;
import io.spongepool.core.membership.ClusterView;
import io.spongepool.core.membership.Tracker;
import io.spongepool.core.port.Scheduler;
import io.spongepool.node.config.NodeConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dismisses the address that this node had before a change of {@code node.port}, which trackers would list as down for ever.
 * It ignores a changed host, since the previous one may have been another machine's too. Runs on the core executor.
 */
final class PreviousPortDismisser {
    private static final Logger LOG = LoggerFactory.getLogger(PreviousPortDismisser.class);
    private static final long INTERVAL_NANOS = 2 * Durations.SECOND;

    /** Outlasts the restart of a tracker, which would list the address again. */
    private static final long REPEAT_NANOS = 60 * Durations.SECOND;

    private final String address;
    private final ClusterAdministration cluster;
    private final Scheduler core;

    /** When every tracker has expired the last report of the previous process. */
    private final long expiryNanos;

    private PreviousPortDismisser(String address, NodeConfig config, ClusterAdministration cluster, Scheduler core) {
        this.address = address;
        this.cluster = cluster;
        this.core = core;
        expiryNanos = System.nanoTime() + 3 * Tracker.getReportLifetimeNanos(config);
    }

    static void startIfPortChanged(String address, NodeConfig config, ClusterAdministration cluster, Scheduler core) {
        String hostPrefix = address.substring(0, address.lastIndexOf(':') + 1);
        config.getLookups()
                .findPreviousAddress()
                .filter(previous -> previous.startsWith(hostPrefix) && !previous.equals(address))
                .ifPresent(previous -> new PreviousPortDismisser(previous, config, cluster, core).scheduleCheck());
    }

    private void scheduleCheck() {
        if (System.nanoTime() - expiryNanos < REPEAT_NANOS) {
            core.schedule(
                    INTERVAL_NANOS, () -> cluster.fetchView(Callback.of(this::checkView, failure -> scheduleCheck())));
        }
    }

    /** An address that goes on reporting belongs to another node of this machine, whose failure must stay visible. */
    private void checkView(ClusterView view) {
        if (view.listSilentMembers().stream()
                .anyMatch(member -> member.node().address().equals(address))) {
            cluster.dismissMember(
                    address,
                    Callback.of(
                            result -> LOG.info("Dismissed {}, the previous address of this node", address),
                            failure -> LOG.debug("Cannot dismiss {}: {}", address, failure.message())));
        }
        boolean reused = System.nanoTime() - expiryNanos > 0
                && view.members().stream()
                        .anyMatch(member -> member.node().address().equals(address));
        if (!reused) {
            scheduleCheck();
        }
    }
}
