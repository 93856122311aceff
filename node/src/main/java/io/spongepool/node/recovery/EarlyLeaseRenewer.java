package io.spongepool.node.recovery;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.owner.ledger.LeaseRenewer;
import io.spongepool.core.port.Network;
import io.spongepool.node.metadata.LogSummary;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews the leases of running tasks while the node opens its disks and replays its log, which can outlast a lease. */
public final class EarlyLeaseRenewer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyLeaseRenewer.class);
    private static final long INTERVAL_MILLIS = 1000;

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("spongepool-early-leases", true));

    public EarlyLeaseRenewer(Optional<LogSummary> log, int leaseMillis, Network network) {
        log.ifPresent(summary -> {
            Set<String> addresses = summary.listHolderAddresses();
            if (addresses.isEmpty()) {
                return;
            }
            LOG.info("Renewing the leases on {} nodes until the metadata log is replayed", addresses.size());
            PeerMessage renewal =
                    LeaseRenewer.createPlainRenewal(summary.getStarted().ownerId(), leaseMillis);
            var unused = timer.scheduleWithFixedDelay(
                    () -> addresses.forEach(address -> sendRenewal(network, address, renewal)),
                    0,
                    INTERVAL_MILLIS,
                    TimeUnit.MILLISECONDS);
        });
    }

    /** An exception would cancel the timer silently, and let all leases expire. */
    private static void sendRenewal(Network network, String address, PeerMessage renewal) {
        try {
            network.send(address, renewal);
        } catch (RuntimeException | Error e) {
            LOG.warn("Cannot renew the lease on {}; retrying in {} ms", address, INTERVAL_MILLIS, e);
        }
    }

    @Override
    public void close() {
        timer.shutdown();
    }
}
