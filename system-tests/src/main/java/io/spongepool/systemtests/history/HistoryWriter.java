package io.spongepool.systemtests.history;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends events to one file without buffering, so that SIGKILL loses none. Thread-safe. */
final class HistoryWriter implements AutoCloseable {
    static final String SUFFIX = ".history";

    private final OutputStream output;

    HistoryWriter(Path directory, String name) throws IOException {
        // Unlike a channel, this stream survives a thread interrupt.
        output = new FileOutputStream(
                Files.createDirectories(directory).resolve(name + SUFFIX).toFile(), true);
        writeLine(Event.HEADER);
    }

    void recordEvent(
            Event.Phase phase, Operation operation, int nodeIndex, String actor, Event.Extent extent, String detail) {
        writeEvent(new Event(System.currentTimeMillis(), phase, operation, nodeIndex, actor, extent, detail));
    }

    void writeEvent(Event event) {
        writeLine(event.formatLine());
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private synchronized void writeLine(String line) {
        try {
            output.write((line + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
