package io.spongepool.node.storage.payload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.PayloadProcessor;
import io.spongepool.node.buffer.BufferPayload;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Computes CRC32C and XOR parity, reading each input byte from memory once. */
public final class ParityProcessor implements PayloadProcessor {
    /** The input block and the accumulator together fit in the L1 cache. */
    private static final int BLOCK_BYTES = 8 << 10;

    private static final ThreadLocal<byte[][]> BLOCKS = ThreadLocal.withInitial(() -> new byte[2][BLOCK_BYTES]);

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
            int checksum = computeCrc(data);
            data.release();
            core.execute(() -> callback.accept(checksum));
        });
    }

    @Override
    public void computeParity(List<Payload> inputs, Consumer<Parity> callback) {
        List<Payload> ownedInputs = List.copyOf(inputs);
        PayloadWorkers.runTask(
                workers, ownedInputs.stream().mapToLong(Payload::length).sum(), () -> {
                    Parity parity = ownedInputs.size() == 1 ? createMirror(ownedInputs.get(0)) : xorInputs(ownedInputs);
                    core.execute(() -> callback.accept(parity));
                });
    }

    private static int computeCrc(Payload data) {
        CRC32C crc = new CRC32C();
        for (ByteBuffer part : BufferPayload.unwrap(data).nioBuffers()) {
            crc.update(part);
        }
        return (int) crc.getValue();
    }

    private static Parity createMirror(Payload input) {
        int checksum = computeCrc(input);
        return new Parity(input, checksum, List.of(checksum));
    }

    private Parity xorInputs(List<Payload> inputs) {
        int length = inputs.stream().mapToInt(Payload::length).max().orElseThrow();
        ByteBuf output = allocator.directBuffer(length, length);
        CRC32C outputCrc = new CRC32C();
        List<CRC32C> inputCrcs =
                Stream.generate(CRC32C::new).limit(inputs.size()).toList();
        byte[] accumulator = BLOCKS.get()[0];
        byte[] block = BLOCKS.get()[1];
        for (int offset = 0; offset < length; offset += BLOCK_BYTES) {
            int outputLength = Math.min(BLOCK_BYTES, length - offset);
            Arrays.fill(accumulator, 0, outputLength, (byte) 0);
            for (int index = 0; index < inputs.size(); index++) {
                ByteBuf input = BufferPayload.unwrap(inputs.get(index));
                int blockLength = Math.min(BLOCK_BYTES, input.readableBytes() - offset);
                if (blockLength > 0) {
                    input.getBytes(input.readerIndex() + offset, block, 0, blockLength);
                    inputCrcs.get(index).update(block, 0, blockLength);
                    xorBlock(accumulator, block, blockLength);
                }
            }
            outputCrc.update(accumulator, 0, outputLength);
            output.writeBytes(accumulator, 0, outputLength);
        }
        inputs.forEach(Payload::release);
        return new Parity(
                new BufferPayload(output),
                (int) outputCrc.getValue(),
                inputCrcs.stream().map(crc -> (int) crc.getValue()).toList());
    }

    /** The JIT vectorizes this loop over arrays, but not one over direct buffers. */
    private static void xorBlock(byte[] accumulator, byte[] block, int length) {
        for (int index = 0; index < length; index++) {
            accumulator[index] ^= block[index];
        }
    }
}
