package io.spongepool.node.storage.payload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.PayloadProcessor;
import io.spongepool.node.buffer.BufferPayload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Computes CRC32C and XOR parity. */
public final class ParityProcessor implements PayloadProcessor {
    private final ByteBufAllocator allocator;
    private final Executor workers;
    private final Executor checksumExecutor;
    private final Executor core;

    public ParityProcessor(ByteBufAllocator allocator, Executor workers, Executor checksumExecutor, Executor core) {
        this.allocator = allocator;
        this.workers = workers;
        this.checksumExecutor = checksumExecutor;
        this.core = core;
    }

    @Override
    public void computeChecksum(Payload data, IntConsumer callback) {
        PayloadWorkers.runTask(checksumExecutor, data.length(), () -> {
            int checksum = ParityAccumulator.computeChecksum(BufferPayload.unwrap(data));
            data.release();
            core.execute(() -> callback.accept(checksum));
        });
    }

    @Override
    public void computeParity(List<Payload> inputs, Consumer<Parity> callback) {
        List<Payload> ownedInputs = List.copyOf(inputs);
        PayloadWorkers.runTask(
                workers, ownedInputs.stream().mapToLong(Payload::length).sum(), () -> {
                    Parity parity = xorInputs(ownedInputs);
                    core.execute(() -> callback.accept(parity));
                });
    }

    private Parity xorInputs(List<Payload> inputs) {
        ParityAccumulator accumulator = new ParityAccumulator(
                allocator, inputs.stream().mapToInt(Payload::length).max().orElseThrow());
        List<Integer> inputChecksums = new ArrayList<>(inputs.size());
        for (Payload input : inputs) {
            inputChecksums.add(accumulator.addInput(BufferPayload.unwrap(input)));
            input.release();
        }
        ByteBuf parity = accumulator.getParity();
        return new Parity(new BufferPayload(parity), ParityAccumulator.computeChecksum(parity), inputChecksums);
    }
}
