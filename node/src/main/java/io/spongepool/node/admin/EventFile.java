package io.spongepool.node.admin;

import io.spongepool.core.common.Problems.StoredEvent;
import io.spongepool.core.status.Problem;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Keeps the problems that are listed for an hour, such as lost data, across restarts, as the file {@code events}. */
public final class EventFile {
    private static final int FORMAT_VERSION = 1;

    private record Entry(String subject, boolean critical, String title, String message, long ageMillis) {}

    private record StoredEvents(int formatVersion, long writeMillis, List<Entry> events)
            implements ReplicatedFile.Document {
        @Override
        public boolean isValid() {
            return formatVersion == FORMAT_VERSION
                    && events != null
                    && events.stream()
                            .allMatch(event -> event != null
                                    && Stream.of(event.subject, event.title, event.message)
                                            .allMatch(Objects::nonNull));
        }
    }

    private final ReplicatedFile<StoredEvents> file;

    public EventFile(List<Path> directories, Predicate<Path> isWritable) {
        file = new ReplicatedFile<>(directories, isWritable, "events", StoredEvents.class);
    }

    public List<StoredEvent> readEvents() {
        return file.readDocument().stream()
                .flatMap(stored -> stored.events.stream()
                        .map(event -> new StoredEvent(
                                event.subject,
                                new Problem(event.critical, event.title, event.message),
                                event.ageMillis + Math.max(0, System.currentTimeMillis() - stored.writeMillis))))
                .toList();
    }

    public void writeEvents(List<StoredEvent> events) {
        file.writeDocument(new StoredEvents(
                FORMAT_VERSION,
                System.currentTimeMillis(),
                events.stream()
                        .map(event -> new Entry(
                                event.subject(),
                                event.problem().critical(),
                                event.problem().title(),
                                event.problem().message(),
                                event.ageMillis()))
                        .toList()));
    }
}
