import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.Random;

/** A task for Java 8 and later. It waits for a line of input between its write and its read. Argument: the socket. */
public final class PortableTask {
    private static final int STEP_COUNT = 500;

    public static void main(String[] arguments) throws IOException {
        byte[] expected = new byte[100_003];
        try (SpillSession session = SpillSession.open(Paths.get(arguments[0]), "portable")) {
            SpillFile file = session.createFile();
            Random random = new Random(1);
            try (SpillOutputStream output = file.openOutputStream()) {
                for (int step = 0; step < STEP_COUNT; step++) {
                    random.nextBytes(expected);
                    output.write(ByteBuffer.wrap(expected));
                }
            }
            System.out.println("written; shared memory: " + hasSharedMemory());
            System.in.read();
            random = new Random(1);
            try (SpillInputStream input = file.openInputStream()) {
                ByteBuffer actual = ByteBuffer.allocateDirect(expected.length);
                for (int step = 0; step < STEP_COUNT; step++) {
                    random.nextBytes(expected);
                    actual.clear();
                    input.read(actual);
                    if (!actual.flip().equals(ByteBuffer.wrap(expected))) {
                        throw new IOException("Wrong bytes in step " + step);
                    }
                }
            }
        }
        System.out.println("verified; shared memory: " + hasSharedMemory());
    }

    private static boolean hasSharedMemory() throws IOException {
        return Files.readAllLines(Paths.get("/proc/self/maps")).stream().anyMatch(line -> line.contains("/transfer/"));
    }
}
