package io.spongepool.node.storage.payload;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.PayloadProcessor;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.storage.StoreDriver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParityProcessorTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1",
                "1048576",
                "5 1",
                "8191 8192 8193",
                "1048576 1048576 70001 3",
                "4194304 100",
                "4096 4097 5000 4096",
                "4096 4097 5000 4096 9",
                "65536 65536 65536 65536 65536 70001 80000",
                "65536 65536 65536 65536 65536 65536 65536 65536",
                "20001 20000 30003 19999 20002 20017 65536 20000 70001 5 20000",
                "100 100 100 7 100 100 100 100"
            })
    void matchesBytewiseParityAndChecksums(String lengths) {
        checkParityAndChecksums(lengths, ParityProcessorTest::createCompositePayload);
        checkParityAndChecksums(
                lengths,
                (driver, bytes) -> new BufferPayload(driver.allocator
                        .directBuffer(bytes.length + 1)
                        .writeByte(-1)
                        .writeBytes(bytes)
                        .skipBytes(1)));
    }

    private static void checkParityAndChecksums(
            String lengths, BiFunction<StoreDriver, byte[], Payload> payloadFactory) {
        try (StoreDriver driver = new StoreDriver()) {
            ParityProcessor processor =
                    new ParityProcessor(driver.allocator, driver.workers, driver.workers, driver.core);
            List<byte[]> inputs = new ArrayList<>();
            for (String length : lengths.split(" ", -1)) {
                inputs.add(StoreDriver.createBytes(Integer.parseInt(length), inputs.size()));
            }
            byte[] expected = new byte
                    [inputs.stream().mapToInt(input -> input.length).max().orElseThrow()];
            inputs.forEach(input -> IntStream.range(0, input.length).forEach(index -> expected[index] ^= input[index]));
            List<Payload> payloads = inputs.stream()
                    .map(input -> payloadFactory.apply(driver, input))
                    .toList();

            int firstChecksum = driver.<Integer>startCall(callback ->
                            processor.computeChecksum(payloads.get(0).share(), callback::onSuccess))
                    .join();
            PayloadProcessor.Parity parity = driver.<PayloadProcessor.Parity>startCall(
                            callback -> processor.computeParity(payloads, callback::onSuccess))
                    .join();

            assertThat(firstChecksum).isEqualTo(computeCrc(inputs.get(0)));
            assertThat(StoreDriver.consumePayload(parity.data())).isEqualTo(expected);
            assertThat(parity.checksum()).isEqualTo(computeCrc(expected));
            assertThat(parity.inputChecksums())
                    .isEqualTo(
                            inputs.stream().map(ParityProcessorTest::computeCrc).toList());
        }
    }

    /** Returns {@code bytes} in a heap and a direct component, behind a reader index that is not 0. */
    private static Payload createCompositePayload(StoreDriver driver, byte[] bytes) {
        int half = bytes.length / 2;
        return new BufferPayload(Unpooled.wrappedBuffer(
                        Unpooled.buffer().writeInt(-1).writeBytes(bytes, 0, half),
                        driver.allocator.directBuffer(bytes.length).writeBytes(bytes, half, bytes.length - half))
                .skipBytes(Integer.BYTES));
    }

    private static int computeCrc(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
