package io.spongepool.node.peer.addressing;

import io.netty.channel.ConnectTimeoutException;
import io.netty.handler.codec.DecoderException;
import io.spongepool.core.port.Network.DialFailure;
import java.net.ConnectException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** How the last connection to each seed failed, and whether inbound handshakes fail. Thread-safe. */
public final class DialFailureTable {
    /** Each report dials a seed that is not connected, so an entry that is not renewed is outdated. */
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Entry(DialFailure failure, long nanos) {}

    private final Map<String, Entry> entries = new ConcurrentHashMap<>();
    private volatile long inboundRejectionNanos = System.nanoTime() - RETENTION_NANOS;

    public void recordFailure(String address, Throwable cause) {
        entries.put(address, new Entry(classifyFailure(cause), System.nanoTime()));
    }

    public void recordInboundRejection() {
        inboundRejectionNanos = System.nanoTime();
    }

    public boolean hasInboundRejection() {
        return System.nanoTime() - inboundRejectionNanos < RETENTION_NANOS;
    }

    public DialFailure getFailure(String address) {
        Entry entry = entries.get(address);
        return entry == null || System.nanoTime() - entry.nanos() > RETENTION_NANOS
                ? DialFailure.UNKNOWN
                : entry.failure();
    }

    private static DialFailure classifyFailure(Throwable cause) {
        if (cause instanceof DecoderException || cause instanceof SSLException) {
            return DialFailure.REJECTED;
        }
        return cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException)
                ? DialFailure.REFUSED
                : DialFailure.UNKNOWN;
    }
}
