package io.spongepool.report.log;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.ning.compress.lzf.LZFInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4BlockInputStream;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyInputStream;

/** Decompresses a file by its first bytes. Its name proves nothing, since that of a MapReduce log contains the job's name. */
final class Codecs {
    private static final int MAGIC_BYTES = 4;
    private static final int BUFFER_BYTES = 64 << 10;

    /** Limits the allocation for a corrupt block length. Spark's blocks have 32 KiB by default. */
    private static final int MAX_SNAPPY_BLOCK_BYTES = 64 << 20;

    private Codecs() {}

    /** Also reads a log in one of Spark's codecs that has then been compressed with gzip. */
    static InputStream openFile(Path file) throws IOException {
        InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
        try {
            input = wrapStream(input);
            if (input instanceof GZIPInputStream) {
                input = new BufferedInputStream(input, BUFFER_BYTES);
                input = wrapStream(input);
            }
            return input;
        } catch (LinkageError e) {
            input.close();
            throw new IOException(
                    "cannot load the codec's native library from java.io.tmpdir; if that directory is read-only or"
                            + " noexec, set SPONGEPOOL_JAVA_OPTS=-Djava.io.tmpdir=DIRECTORY",
                    e);
        } catch (IOException | RuntimeException e) {
            input.close();
            throw e;
        }
    }

    /** Returns {@code input} itself if it is not compressed. */
    private static InputStream wrapStream(InputStream input) throws IOException {
        input.mark(MAGIC_BYTES);
        String magic = HexFormat.of().formatHex(input.readNBytes(MAGIC_BYTES));
        input.reset();
        if (magic.startsWith("1f8b")) {
            return new GZIPInputStream(input, BUFFER_BYTES);
        }
        if (magic.startsWith("5a56")) {
            return new LZFInputStream(input);
        }
        return switch (magic) {
            case "4c5a3442" ->
                LZ4BlockInputStream.newBuilder().withStopOnEmptyBlock(false).build(input);
            case "82534e41" -> {
                // Loads the native library, which the stream would otherwise do at its first read.
                Snappy.getNativeLibraryVersion();
                yield new SnappyInputStream(input, MAX_SNAPPY_BLOCK_BYTES);
            }
            case "28b52ffd" -> new ZstdInputStreamNoFinalizer(input, RecyclingBufferPool.INSTANCE);
            default -> input;
        };
    }
}
