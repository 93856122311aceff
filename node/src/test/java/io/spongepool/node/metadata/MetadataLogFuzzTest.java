package io.spongepool.node.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.spongepool.core.log.LogRecord;
import io.spongepool.node.os.TmpfsDirectoryFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the seeds by default. With {@code JAZZER_FUZZ=1} and one method selected, it fuzzes that method. */
class MetadataLogFuzzTest {
    @TempDir(factory = TmpfsDirectoryFactory.class)
    static Path directory;

    static Stream<byte[]> createFileSeeds() throws IOException {
        byte[] fixture = SampleRecords.readFixture("metadata-0");
        Random random = new Random(1);
        return IntStream.range(0, 100).mapToObj(index -> {
            byte[] seed = fixture.clone();
            random.ints(index % 4, 0, seed.length).forEach(offset -> seed[offset] = (byte) random.nextInt());
            return seed;
        });
    }

    static Stream<byte[]> createRecordSeeds() throws IOException {
        return createFileSeeds().map(seed -> Arrays.copyOfRange(seed, LogFile.HEADER_BYTES, seed.length));
    }

    @MethodSource("createRecordSeeds")
    @FuzzTest(maxDuration = "1m")
    void decodedRecordsSurviveRoundTrip(byte[] input) throws IOException {
        List<LogRecord> records = new ArrayList<>();
        try {
            new RecordDecoder(directory, ByteBuffer.wrap(input)).decodeRecords(records::add);
        } catch (CorruptLogException e) {
            assertThat(e).hasMessageContaining("before offset");
        }
        RecordEncoder encoder = new RecordEncoder(List.of());
        ByteBuf encoded = Unpooled.buffer();
        records.forEach(record -> encoded.writeBytes(encoder.encodeRecord(record)));
        List<LogRecord> decoded = new ArrayList<>();
        new RecordDecoder(directory, encoded.nioBuffer()).decodeRecords(decoded::add);

        assertThat(decoded).isEqualTo(records);
    }

    @MethodSource("createFileSeeds")
    @FuzzTest(maxDuration = "1m")
    void fileOpensOrIsReportedCorrupt(byte[] input) throws IOException {
        Files.write(directory.resolve("metadata-0"), input);
        Files.deleteIfExists(directory.resolve("metadata-1"));
        try {
            assertThat(SampleRecords.readLog(directory)).hasSizeLessThan(input.length);
        } catch (CorruptLogException | UncheckedIOException e) {
            assertThat(e).hasMessageStartingWith("Cannot read the metadata log");
        } catch (UnsupportedLogVersionException e) {
            assertThat(ByteBuffer.wrap(input).getInt(4)).isGreaterThan(1);
        }
    }
}
