package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;

import io.spongepool.client.NodeUnavailableException;
import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Tasks that exhaust a resource of their JVM. Arguments: the node's socket and the name of the task. */
final class ShortageTask {
    /** More than the node grants. */
    private static final int LARGE_FILE_BYTES = 80 * MIB;

    private static final byte[] RECORD = new byte[40_000];

    private static volatile boolean atThreadLimit;

    /** Root has no thread limit, so this makes the creation of each thread fail instead. */
    private static final InheritableThreadLocal<Boolean> THREAD_LIMIT = new InheritableThreadLocal<>() {
        @Override
        protected Boolean childValue(Boolean value) {
            if (atThreadLimit) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            return value;
        }
    };

    private static Object[] records;

    private ShortageTask() {}

    public static void main(String[] arguments) throws IOException {
        Path socket = Path.of(arguments[0]);
        switch (arguments[1]) {
            case "heap" -> exhaustHeap(socket);
            case "threads" -> exhaustThreads(socket);
            case "descriptors" -> exhaustDescriptors(socket);
            case "first-spill" -> spillWithoutDescriptors(socket);
            case "stack" -> exhaustStack(socket);
            case "reconnect" -> reconnectSession(socket);
            case "timeout" -> readDuringShortage(socket);
            case "sessions" -> openManySessions(socket);
            case "direct-memory" -> exhaustDirectMemory(socket);
            default -> throw new IllegalArgumentException("Unknown task " + arguments[1]);
        }
        System.out.println("succeeded");
    }

    private static void exhaustHeap(Path socket) throws IOException {
        SpillSession session = SpillSession.open(socket, "task");
        SpillFile file = writeFile(session, 1, LARGE_FILE_BYTES);
        LockSupport.parkNanos(1);
        try {
            while (true) {
                records = new Object[] {records};
            }
        } catch (OutOfMemoryError e) {
            // The connection's threads wake up once a second.
            LockSupport.parkNanos(3_000_000_000L);
            records = null;
        }
        verifyFile(file, 1, LARGE_FILE_BYTES);
        verifyFile(writeFile(session, 2, 8 * MIB), 2, 8 * MIB);
    }

    private static void exhaustThreads(Path socket) throws IOException {
        THREAD_LIMIT.set(true);
        atThreadLimit = true;
        try {
            SpillSession.open(socket, "first").close();
        } catch (OutOfMemoryError | NodeUnavailableException e) {
            // Only this call may fail.
        }
        atThreadLimit = false;
        try (SpillSession session = SpillSession.open(socket, "task")) {
            atThreadLimit = true;
            SpillFile file = writeFile(session, 1, LARGE_FILE_BYTES);
            awaitRestart();
            verifyFile(file, 1, LARGE_FILE_BYTES);
            file.delete();
        }
    }

    /** The limit is 64 descriptors. */
    private static void exhaustDescriptors(Path socket) throws IOException {
        SpillSession session = SpillSession.open(socket, "task");
        List<SpillFile> files = new ArrayList<>();
        while (files.size() < 150) {
            files.add(writeFile(session, files.size(), MIB));
            verifyFile(files.get(files.size() - 1), files.size() - 1, MIB);
        }
        List<InputStream> inputs = takeAllDescriptors();
        if (inputs.size() < 30) {
            throw new AssertionError("The client has left " + inputs.size() + " descriptors");
        }
        awaitRestart();
        for (int seed = 0; seed < files.size(); seed++) {
            verifyFile(files.get(seed), seed, MIB);
        }
        for (InputStream input : inputs) {
            input.close();
        }
    }

    private static void spillWithoutDescriptors(Path socket) throws IOException {
        // The class path has directories, so the first spill loads all classes.
        SpillSession firstSession = SpillSession.open(socket, "first");
        verifyFile(writeFile(firstSession, 1, LARGE_FILE_BYTES), 1, LARGE_FILE_BYTES);
        SpillSession session = SpillSession.open(socket, "task");
        while (!session.isRegistered()) {
            LockSupport.parkNanos(10_000_000);
        }
        List<InputStream> inputs = takeAllDescriptors();
        verifyFile(writeFile(session, 2, MIB), 2, MIB);
        for (InputStream input : inputs) {
            input.close();
        }
    }

    private static List<InputStream> takeAllDescriptors() {
        List<InputStream> inputs = new ArrayList<>();
        try {
            while (true) {
                inputs.add(new FileInputStream("/dev/null"));
            }
        } catch (IOException e) {
            return inputs;
        }
    }

    private static void exhaustStack(Path socket) throws IOException {
        try (SpillSession session = SpillSession.open(socket, "task")) {
            SpillFile file = writeFile(session, 1, 200_000);
            verifyFile(file, 1, 200_000);
            for (int round = 0; round < 20; round++) {
                callAtEachDepth(session, file);
            }
            // A lock that this thread has leaked blocks only the others.
            CompletableFuture.runAsync(() -> {
                        try {
                            verifyFile(file, 1, 200_000);
                            verifyFile(writeFile(session, 2, 4 * MIB), 2, 4 * MIB);
                            session.close();
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    })
                    .join();
        }
    }

    /** Uses the client at the end of the stack, and then with one more free frame each time, until that succeeds. */
    @SuppressWarnings("InfiniteRecursion")
    private static void callAtEachDepth(SpillSession session, SpillFile file) throws IOException {
        try {
            callAtEachDepth(session, file);
        } catch (StackOverflowError e) {
            file.openInputStream().read(RECORD);
            SpillFile newFile = session.createFile();
            SpillOutputStream output = newFile.openOutputStream();
            output.write(RECORD);
            output.close();
            newFile.delete();
        }
    }

    private static void reconnectSession(Path socket) throws IOException {
        SpillFile file = writeFile(SpillSession.open(socket, "task"), 1, 500_000);
        awaitRestart();
        verifyFile(file, 1, 500_000);
    }

    private static void readDuringShortage(Path socket) throws IOException {
        SpillFile file = writeFile(SpillSession.open(socket, "task"), 1, LARGE_FILE_BYTES);
        verifyFile(file, 1, LARGE_FILE_BYTES);
        // The class path has directories, so loading this class needs a descriptor.
        System.err.println(NodeUnavailableException.class.getSimpleName());
        awaitRestart();
        try {
            verifyFile(file, 1, LARGE_FILE_BYTES);
        } catch (NodeUnavailableException e) {
            System.out.println(e.getMessage());
        }
        System.in.read();
        verifyFile(file, 1, LARGE_FILE_BYTES);
    }

    private static void openManySessions(Path socket) throws IOException {
        List<SpillOutputStream> outputs = new ArrayList<>();
        while (outputs.size() < 80) {
            outputs.add(SpillSession.open(socket, "task").createFile().openOutputStream());
            outputs.get(outputs.size() - 1).write(new byte[100_000]);
        }
        for (SpillOutputStream output : outputs) {
            output.sync();
        }
    }

    private static void exhaustDirectMemory(Path socket) throws IOException {
        SpillFile file = writeFile(SpillSession.open(socket, "task"), 1, 500_000);
        verifyFile(file, 1, 500_000);
        List<ByteBuffer> buffers = new ArrayList<>();
        try {
            while (true) {
                buffers.add(ByteBuffer.allocateDirect(1024));
            }
        } catch (OutOfMemoryError e) {
            awaitRestart();
            verifyFile(file, 1, 500_000);
        } finally {
            Reference.reachabilityFence(buffers);
        }
    }

    private static void awaitRestart() throws IOException {
        System.out.println("ready");
        System.in.read();
    }
}
