import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Usage: SpillTask SOCKET STOP_FILE. Spills until STOP_FILE exists, and then verifies every byte. */
public final class SpillTask {
    public static void main(String[] arguments) throws Exception {
        try (SpillSession session = SpillSession.open(Path.of(arguments[0]), "growth")) {
            SpillFile file = session.createFile();
            byte[] block = new byte[1 << 20];
            int blockCount = 0;
            try (OutputStream output = file.openOutputStream()) {
                while (Files.notExists(Path.of(arguments[1]))) {
                    new SplittableRandom(blockCount++).nextBytes(block);
                    output.write(block);
                }
            }
            try (InputStream input = file.openInputStream()) {
                for (int index = 0; index < blockCount; index++) {
                    new SplittableRandom(index).nextBytes(block);
                    if (!Arrays.equals(block, input.readNBytes(block.length))) {
                        throw new AssertionError("Block " + index + " differs");
                    }
                }
            }
            System.out.println("verified " + blockCount + " MiB");
        }
    }
}
