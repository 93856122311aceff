package io.spongepool.core.port;

import io.spongepool.core.api.Payload;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Computation over payloads, off the core executor. Results arrive there as later tasks. */
public interface PayloadProcessor {
    /** The XOR of some inputs, each padded with zeros to the longest, and the CRC32C of it and of each input. */
    record Parity(Payload data, int checksum, List<Integer> inputChecksums) {}

    void computeChecksum(Payload data, IntConsumer callback);

    void computeParity(List<Payload> inputs, Consumer<Parity> callback);
}
