package io.spongepool.report.log;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.ning.compress.lzf.LZFInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4BlockInputStream;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyInputStream;

/** Decompresses a file by the extensions of its name, as Spark does. */
final class Codecs {
    private static final int BUFFER_BYTES = 64 << 10;

    /** Limits the allocation for a corrupt block length. Spark's blocks have 32 KiB by default. */
    private static final int MAX_SNAPPY_BLOCK_BYTES = 64 << 20;

    private Codecs() {}

    /** Applies the extensions from right to left, so that {@code app.lz4.inprogress.gz} is readable too. */
    static InputStream openFile(Path file) throws IOException {
        InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
        try {
            List<String> parts = List.of(file.getFileName().toString().split("\\.", -1));
            for (int index = parts.size() - 1; index > 0; index--) {
                input = wrapStream(input, parts.get(index));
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

    private static InputStream wrapStream(InputStream input, String extension) throws IOException {
        return switch (extension) {
            case "gz", "gzip" -> new GZIPInputStream(input, BUFFER_BYTES);
            case "lz4" ->
                LZ4BlockInputStream.newBuilder().withStopOnEmptyBlock(false).build(input);
            case "lzf" -> new LZFInputStream(input);
            case "snappy" -> {
                // Loads the native library, which the stream would otherwise do at its first read.
                Snappy.getNativeLibraryVersion();
                yield new SnappyInputStream(input, MAX_SNAPPY_BLOCK_BYTES);
            }
            case "zstd", "zst" -> new ZstdInputStreamNoFinalizer(input, RecyclingBufferPool.INSTANCE);
            default -> input;
        };
    }
}
