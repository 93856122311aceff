package io.spongepool.node.admin;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.Roster;
import io.spongepool.core.message.SilentMember;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a tracker's members across its restarts, as the file {@code members} in each of the node's directories. The copy
 * on tmpfs survives failed disks, and those on disks survive a reboot. All I/O is on background threads.
 */
public final class RosterFile {
    private static final Logger LOG = LoggerFactory.getLogger(RosterFile.class);
    private static final String FILE_NAME = "members";
    private static final int FORMAT_VERSION = 1;
    private static final int READ_TIMEOUT_SECONDS = 2;
    private static final Gson GSON = new Gson();

    /** Times are Unix times. {@code lastReportMillis} is 0 for a member that was not down. */
    private record StoredMember(String address, String machineId, String rack, long lastReportMillis, boolean idle) {}

    private record StoredRoster(int formatVersion, long writeMillis, long historyMillis, List<StoredMember> members) {}

    /** One thread for each directory, so that a hung disk delays no other. */
    private record Replica(Path file, Executor executor) {}

    private final List<Replica> replicas;

    public RosterFile(List<Path> directories) {
        replicas = directories.stream()
                .map(directory -> new Replica(
                        directory.resolve(FILE_NAME),
                        new ThreadPoolExecutor(
                                0,
                                1,
                                1,
                                TimeUnit.SECONDS,
                                new LinkedBlockingQueue<>(1),
                                new DefaultThreadFactory("spongepool-members", true),
                                new ThreadPoolExecutor.DiscardOldestPolicy())))
                .toList();
    }

    /** Returns the newest copy that can be read within 2 s, or an empty roster. */
    public Roster readRoster() {
        List<CompletableFuture<Optional<StoredRoster>>> reads = replicas.stream()
                .map(replica -> CompletableFuture.supplyAsync(() -> readCopy(replica.file()), replica.executor())
                        .completeOnTimeout(Optional.empty(), READ_TIMEOUT_SECONDS, TimeUnit.SECONDS))
                .toList();
        return reads.stream()
                .flatMap(read -> read.join().stream())
                .max(Comparator.comparingLong(StoredRoster::writeMillis))
                .map(RosterFile::toRoster)
                .orElse(new Roster(0, List.of()));
    }

    public void writeRoster(Roster roster) {
        long nowMillis = System.currentTimeMillis();
        List<StoredMember> members = roster.members().stream()
                .map(member -> new StoredMember(
                        member.node().address(),
                        member.node().machineId(),
                        member.node().rack(),
                        member.isDown() ? nowMillis - member.silenceMillis() : 0,
                        member.idle()))
                .toList();
        StoredRoster stored = new StoredRoster(FORMAT_VERSION, nowMillis, roster.historyMillis(), members);
        replicas.forEach(replica -> replica.executor().execute(() -> writeCopy(replica.file(), stored)));
    }

    private static Roster toRoster(StoredRoster stored) {
        long nowMillis = System.currentTimeMillis();
        return new Roster(
                stored.historyMillis(),
                stored.members().stream()
                        .map(member -> new SilentMember(
                                new NodeInfo(member.address(), member.machineId(), member.rack()),
                                member.lastReportMillis() == 0 ? 0 : Math.max(1, nowMillis - member.lastReportMillis()),
                                member.idle()))
                        .toList());
    }

    private static Optional<StoredRoster> readCopy(Path file) {
        try {
            StoredRoster stored = GSON.fromJson(Files.readString(file), StoredRoster.class);
            if (isValid(stored)) {
                return Optional.of(stored);
            }
            LOG.warn("Ignoring {}, which is not a member list of format {}", file, FORMAT_VERSION);
        } catch (NoSuchFileException e) {
            LOG.debug("{} does not exist", file);
        } catch (IOException | JsonParseException e) {
            LOG.warn("Ignoring the member list {}: {}", file, DisplayText.describeError(e));
        }
        return Optional.empty();
    }

    private static boolean isValid(@Nullable StoredRoster stored) {
        return stored != null
                && stored.formatVersion() == FORMAT_VERSION
                && stored.members() != null
                && stored.members().stream()
                        .allMatch(member -> member != null
                                && Stream.of(member.address(), member.machineId(), member.rack())
                                        .allMatch(Objects::nonNull));
    }

    private static void writeCopy(Path file, StoredRoster stored) {
        Path temporaryFile = file.resolveSibling(FILE_NAME + ".new");
        try {
            Files.deleteIfExists(temporaryFile);
            Files.createFile(
                    temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.writeString(temporaryFile, GSON.toJson(stored), StandardOpenOption.DSYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.info("Cannot write the member list {}: {}", file, DisplayText.describeError(e));
        }
    }
}
