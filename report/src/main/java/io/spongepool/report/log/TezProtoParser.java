package io.spongepool.report.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.zip.InflaterInputStream;

/**
 * Parses a file of Tez's {@code ProtoHistoryLoggingService}: a Hadoop sequence file without keys, whose values are
 * compressed one by one. Hadoop's own reader would add its whole client to the package.
 */
final class TezProtoParser extends TezEventParser {
    static final String VALUE_CLASS = "org.apache.tez.dag.history.logging.proto.ProtoMessageWritable";

    private static final String CODEC_CLASS = "org.apache.hadoop.io.compress.DefaultCodec";
    private static final int SYNC_MARKER_BYTES = 16;
    private static final int SYNC_RECORD_LENGTH = -1;

    // The field numbers of HistoryEventProto and of its KVPair.
    private static final int TYPE = 1;
    private static final int TIME = 2;
    private static final int USER = 3;
    private static final int DAG_ID = 6;
    private static final int ATTEMPT_ID = 9;
    private static final int DATA = 10;
    private static final int KEY = 1;
    private static final int VALUE = 2;

    TezProtoParser(BiConsumer<String, Task> taskConsumer) {
        super(taskConsumer);
    }

    @Override
    void parseFile(LineInput input) throws IOException {
        input.advanceLine();
        input.disableLineSplitting();
        DataInputStream data = new DataInputStream(input);
        try {
            skipHeader(data);
            while (!input.isAtEnd()) {
                parseRecord(data);
            }
        } catch (EOFException e) {
            throw new EOFException("ends inside an event");
        } catch (IOException | RuntimeException e) {
            throw new IOException("cannot be decoded to its end (" + describeCause(e) + ")", e);
        }
    }

    private static void skipHeader(DataInputStream data) throws IOException {
        data.readInt(); // "SEQ" and the version
        readClassName(data);
        readClassName(data);
        boolean recordCompression = data.readBoolean() && !data.readBoolean();
        String codec = recordCompression ? readClassName(data) : "none";
        if (!codec.equals(CODEC_CLASS) || data.readInt() != 0) {
            throw new IOException("expected no metadata and records in " + CODEC_CLASS + ", but the codec is " + codec);
        }
        data.skipNBytes(SYNC_MARKER_BYTES);
    }

    /** A length below 128 takes one byte. */
    private static String readClassName(DataInputStream data) throws IOException {
        return new String(data.readNBytes(data.readUnsignedByte()), UTF_8);
    }

    private void parseRecord(DataInputStream data) throws IOException {
        int length = data.readInt();
        if (length == SYNC_RECORD_LENGTH) {
            data.skipNBytes(SYNC_MARKER_BYTES);
            return;
        }
        data.readInt(); // The key's length, 0
        UnknownFieldSet.Builder builder = UnknownFieldSet.newBuilder();
        byte[] compressed = data.readNBytes(length);
        if (compressed.length < length) {
            throw new EOFException();
        }
        try (InputStream value = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
            // Reading to the end verifies the checksum.
            builder.mergeDelimitedFrom(new ByteArrayInputStream(value.readAllBytes()));
        }
        UnknownFieldSet event = builder.build();
        Map<String, String> values = new HashMap<>();
        for (ByteString bytes : event.getField(DATA).getLengthDelimitedList()) {
            UnknownFieldSet pair = UnknownFieldSet.parseFrom(bytes);
            values.put(getText(pair, KEY), getText(pair, VALUE));
        }
        List<Long> times = event.getField(TIME).getVarintList();
        handleEvent(new Event(
                getText(event, TYPE),
                times.isEmpty() ? 0 : times.get(0),
                getText(event, event.hasField(ATTEMPT_ID) ? ATTEMPT_ID : DAG_ID),
                values.getOrDefault("dagName", ""),
                getText(event, USER),
                values.getOrDefault("nodeId", ""),
                values.getOrDefault("status", ""),
                JSON.readTree(values.getOrDefault("counters", "{}"))));
    }

    private static String getText(UnknownFieldSet message, int fieldNumber) {
        List<ByteString> values = message.getField(fieldNumber).getLengthDelimitedList();
        return values.isEmpty() ? "" : values.get(0).toStringUtf8();
    }
}
