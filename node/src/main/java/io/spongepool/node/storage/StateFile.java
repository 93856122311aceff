package io.spongepool.node.storage;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import io.spongepool.node.os.FileModes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A JSON file of strings for the node's next process, which must also work without it, as after a full tmpfs. */
public final class StateFile {
    private static final Logger LOG = LoggerFactory.getLogger(StateFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final Gson GSON = new Gson();

    private record Document(int formatVersion, @Nullable Map<String, String> entries) {}

    private final Path path;

    public StateFile(Path path) {
        this.path = path;
    }

    /** Returns nothing if the file is missing or malformed. */
    public Optional<Map<String, String>> readEntries() {
        if (!Files.isRegularFile(path)) {
            return Optional.empty();
        }
        try {
            Document document = GSON.fromJson(Files.readString(path), Document.class);
            if (document != null
                    && document.formatVersion() == FORMAT_VERSION
                    && document.entries() != null
                    && !document.entries().containsValue(null)) {
                return Optional.of(document.entries());
            }
            LOG.warn("Ignoring {}, which is incomplete or of an unknown format", path);
        } catch (IOException | JsonParseException e) {
            LOG.warn("Ignoring {}: {}", path, e.toString());
        }
        return Optional.empty();
    }

    /** Writes the file unless it has {@code entries}, and returns whether it has them afterwards. */
    public synchronized boolean writeEntries(Map<String, String> entries) {
        try {
            TextFiles.writeIfDifferent(
                    path, GSON.toJson(new Document(FORMAT_VERSION, new TreeMap<>(entries))), FileModes.PRIVATE_FILE);
            return true;
        } catch (IOException e) {
            LOG.debug("Cannot write {}", path, e);
            return false;
        }
    }
}
