package io.spongepool.node.recovery;

import io.spongepool.core.status.Problem;
import io.spongepool.node.admin.DisplayText;
import io.spongepool.node.config.Settings;
import io.spongepool.node.metadata.DiskMirrorKeeper;
import io.spongepool.node.storage.memory.MemoryDirectory;
import io.spongepool.node.storage.memory.MemoryDirectoryAccess;
import io.spongepool.node.storage.memory.MirrorDirectory;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recreates the node's files after another program has removed them, as systemd-logind and tmpfs cleaners do. It polls,
 * because a user's inotify instances are limited and an unmount has to be noticed too.
 */
public final class FileKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(FileKeeper.class);

    /** A node that is killed within this time of the removal of both its files and their mirrors needs its disk mirror. */
    private static final long INTERVAL_MILLIS = 250;

    private static final int POLLS_PER_FULL_CHECK = 12;
    private static final long SETTLE_MILLIS = 30;
    /** A restorer can hang on a disk, and the stop must release the port and the locks before systemd sends SIGKILL. */
    private static final long STOP_TIMEOUT_MILLIS = 4000;

    /** Recreates what is missing, and is cheap if nothing is. */
    public interface Restorer {
        void restoreFiles() throws IOException;
    }

    private final MemoryDirectory memoryDirectory;
    private final DiskMirrorKeeper diskMirror;
    private final List<Restorer> restorers = new ArrayList<>();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final Thread thread = new Thread(this::pollFiles, "spongepool-files");
    private volatile @Nullable Problem failure;

    /** {@code firstRestorer} runs before the log and staging are recreated, and {@code otherRestorers} after that. */
    public FileKeeper(
            MemoryDirectory memoryDirectory,
            DiskMirrorKeeper diskMirror,
            Restorer firstRestorer,
            List<Restorer> otherRestorers) {
        this.memoryDirectory = memoryDirectory;
        this.diskMirror = diskMirror;
        restorers.add(firstRestorer);
        restorers.add(memoryDirectory::restoreFiles);
        restorers.addAll(otherRestorers);
    }

    public void start() {
        diskMirror.updateMirror();
        thread.start();
        // A disk can hang.
        new Thread(memoryDirectory::deleteOrphans, "spongepool-orphans").start();
    }

    /** Restores the files a last time and completes the disk mirror, for the next process. The core executor must have stopped. */
    public void stop() throws InterruptedException {
        stopSignal.countDown();
        diskMirror.flushMirror();
        thread.join(STOP_TIMEOUT_MILLIS);
    }

    public List<Problem> listProblems() {
        Problem problem = failure;
        if (problem != null) {
            return List.of(problem);
        }
        List<Problem> problems = new ArrayList<>();
        if (memoryDirectory.hasFilesOnDisk()) {
            problems.add(Problem.createWarning(
                    "Tmpfs full",
                    "The tmpfs of " + Settings.MEMORY_DIRECTORY + " " + memoryDirectory.getPath()
                            + " has no room, so staging or the metadata log is on a disk"));
        }
        MirrorDirectory mirror = memoryDirectory.getMirrorDirectory();
        if (mirror != null) {
            memoryDirectory
                    .findMirrorFailure()
                    .ifPresent(cause -> problems.add(Problem.createWarning(
                            "Mirror incomplete",
                            "Staging or the metadata log has no mirror in " + mirror.getPath() + ": "
                                    + DisplayText.describeError(cause))));
        }
        diskMirror
                .findFailure()
                .ifPresent(cause -> problems.add(Problem.createWarning(
                        "No mirror on disk",
                        "Staging and the metadata log have no complete mirror on a second tmpfs, nor a current one on a disk: "
                                + DisplayText.describeError(cause))));
        return problems;
    }

    /** Most polls only read the modification times of the memory directory and its mirror, which a removal changes. */
    private void pollFiles() {
        File directory = memoryDirectory.getPath().toFile();
        MirrorDirectory mirror = memoryDirectory.getMirrorDirectory();
        long checkedMillis = -1;
        try {
            for (long pollCount = 0; !stopSignal.await(INTERVAL_MILLIS, TimeUnit.MILLISECONDS); pollCount++) {
                long modifiedMillis = directory.lastModified()
                        + (mirror == null ? 0 : mirror.getPath().toFile().lastModified());
                if (modifiedMillis != checkedMillis || failure != null || pollCount % POLLS_PER_FULL_CHECK == 0) {
                    // A recursive removal would fail if files reappeared before it has ended.
                    Thread.sleep(SETTLE_MILLIS);
                    checkedMillis = modifiedMillis;
                    restoreAll();
                }
                diskMirror.updateMirror();
            }
            restoreAll();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void restoreAll() {
        if (failure == null && !Files.isDirectory(memoryDirectory.getPath())) {
            LOG.warn("{} was removed; recreating it", memoryDirectory.getPath());
        }
        // Nothing may be written to a directory that another user has created after the removal.
        Problem problem = runRestorer(() -> MemoryDirectoryAccess.ensureDirectory(memoryDirectory.getPath()));
        for (Restorer restorer : problem == null ? restorers : List.<Restorer>of()) {
            Problem result = runRestorer(restorer);
            problem = problem != null ? problem : result;
        }
        memoryDirectory.restoreMirrors();
        if (problem != null && failure == null) {
            LOG.warn("{}", problem.message());
        }
        failure = problem;
    }

    private static @Nullable Problem runRestorer(Restorer restorer) {
        try {
            restorer.restoreFiles();
            return null;
        } catch (IOException e) {
            return Problem.createCritical(
                    "Files removed", "Cannot recreate a removed file of the node: " + DisplayText.describeError(e));
        }
    }
}
