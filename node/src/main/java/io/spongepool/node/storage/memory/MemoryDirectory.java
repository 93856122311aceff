package io.spongepool.node.storage.memory;

import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.MemoryMapping;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.Directories;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tmpfs directory whose files outlive the process. Other programs can remove them or fill the tmpfs, so a removed
 * file is written again from its mapping, and a file that cannot grow moves to a disk and leaves a symbolic link. The
 * page cache of that disk outlives the process too. See journal/design/host-faults.md. Thread-safe.
 */
public final class MemoryDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryDirectory.class);
    private static final String OVERFLOW_PREFIX = "overflow-";
    private static final String TEMPORARY_SUFFIX = ".moving";
    private static final Pattern OVERFLOW_NAME = Pattern.compile(OVERFLOW_PREFIX + "[0-9a-f]{1,8}-[1-9][0-9]*");
    private static final Pattern TEMPORARY_NAME =
            Pattern.compile("segment-[0-9]+\\.new|((segment|reserved)-[0-9]+|metadata-[01])(\\.new)?"
                    + Pattern.quote(TEMPORARY_SUFFIX));

    /** Fills a new file. */
    interface ContentWriter {
        void writeContent(NativeFile target) throws IOException;
    }

    private final Path path;
    private final Supplier<List<Path>> diskDirectories;
    private final long diskReserveBytes;
    private final @Nullable MirrorDirectory mirrorDirectory;
    private final TmpfsReserve reserve;
    private final Set<MappedFile> files = ConcurrentHashMap.newKeySet();
    private final String ownOverflowPrefix = OVERFLOW_PREFIX + Integer.toHexString(new SecureRandom().nextInt()) + "-";
    private final AtomicLong overflowCount = new AtomicLong();

    /** The names of the previous process's files on disk that are still linked. */
    private final Set<Path> inheritedNames = new HashSet<>();

    private boolean tmpfsRequired;

    public MemoryDirectory(Path path, Supplier<List<Path>> diskDirectories) throws IOException {
        this(path, diskDirectories, 0, null);
    }

    /** For files so large that they could fill a disk. They never go to one, even if the tmpfs is unmounted from it. */
    public static MemoryDirectory openWithoutDisks(Path path) throws IOException {
        MemoryDirectory directory = new MemoryDirectory(path, List::of);
        directory.tmpfsRequired = true;
        return directory;
    }

    /** {@code diskDirectories} lists the working ones, and must not block. Staging leaves {@code diskReserveBytes} free there. */
    public MemoryDirectory(
            Path path,
            Supplier<List<Path>> diskDirectories,
            long diskReserveBytes,
            @Nullable MirrorDirectory mirrorDirectory)
            throws IOException {
        MemoryDirectoryAccess.ensureDirectory(path);
        this.path = path;
        this.diskDirectories = diskDirectories;
        this.diskReserveBytes = diskReserveBytes;
        this.mirrorDirectory = mirrorDirectory;
        reserve = new TmpfsReserve(path);
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
            for (Path entry : entries) {
                if (TEMPORARY_NAME.matcher(entry.getFileName().toString()).matches()) {
                    Files.delete(entry);
                } else if (Files.isSymbolicLink(entry)) {
                    inheritedNames.add(Files.readSymbolicLink(entry).getFileName());
                }
            }
        }
    }

    public Path getPath() {
        return path;
    }

    /** Maps the first {@code mappedBytes} of an existing file, which may be shorter. */
    public MappedFile openFile(Path file, int mappedBytes, boolean sparse) throws IOException {
        boolean onDisk = Files.isSymbolicLink(file);
        Path target = resolveFile(file);
        Object fileKey = Directories.readFileKey(target);
        return registerFile(
                file, new BackingFile(NativeFile.open(target), target, fileKey, onDisk), mappedBytes, sparse);
    }

    /** Returns the path that has the content of {@code file}. Throws unless the node can have created that file. */
    public static Path resolveFile(Path file) throws IOException {
        boolean onDisk = Files.isSymbolicLink(file);
        Path target = onDisk ? ShortLinks.readTarget(file) : file;
        if (!(onDisk ? isOverflowFile(target) : FileModes.isOwnFile(target))) {
            throw new IOException("memory.directory: " + file
                    + " is neither a file of the node's user nor a link to an overflow file");
        }
        return target;
    }

    /** Returns the overflow file to which {@code file} links. It may be missing. */
    public static Optional<Path> findOverflowTarget(Path file) throws IOException {
        return Files.isSymbolicLink(file)
                ? Optional.of(ShortLinks.readTarget(file)).filter(MemoryDirectory::hasOverflowName)
                : Optional.empty();
    }

    /** Replaces {@code file} with an empty one, and maps it. */
    public MappedFile createFile(Path file, int mappedBytes, boolean sparse) throws IOException {
        checkFileSystem();
        BackingFile backing;
        try {
            deleteFile(file);
            backing = createOnTmpfs(file, target -> {});
        } catch (IOException e) {
            backing = createOnDisk(file, file, target -> {}, e);
        }
        return registerFile(file, backing, mappedBytes, sparse);
    }

    /** Atomically replaces the file that has the name of {@code source} with a copy of that. */
    public void importFile(Path source, boolean sparse) throws IOException {
        importFile(source, path.resolve(source.getFileName()), sparse);
    }

    /** Atomically replaces {@code file} with a copy of {@code source}. */
    public void importFile(Path source, Path file, boolean sparse) throws IOException {
        try (NativeFile input = NativeFile.open(resolveFile(source));
                MemoryMapping mapping = MemoryMapping.mapFile(input, Math.toIntExact(input.getLength()))) {
            ContentWriter writer = target -> MappedFile.copyPrefix(input, mapping, target, input.getLength(), sparse);
            try {
                createOnTmpfs(file, writer).file().close();
            } catch (IOException e) {
                createOnDisk(file, file, writer, e).file().close();
            }
        }
    }

    /** Deletes a closed file and its mirror, from the disk too if it is there. */
    public void deleteFile(Path file) throws IOException {
        if (mirrorDirectory != null) {
            MirrorFile.deletePath(mirrorDirectory.getPath().resolve(file.getFileName()));
        }
        MemoryDirectoryAccess.ensureDirectory(path);
        Optional<Path> target = findOverflowTarget(file);
        if (target.isPresent() && isOverflowFile(target.get())) {
            Files.deleteIfExists(target.get());
        }
        Files.deleteIfExists(file);
    }

    /** Recreates the removed files and moves files back from the disks. The log, which names the others, comes last. */
    public void restoreFiles() throws IOException {
        if (!files.isEmpty()) {
            checkFileSystem();
        }
        for (MappedFile file : files.stream()
                .sorted(Comparator.comparing(element -> !element.isSparse()))
                .toList()) {
            file.restoreFile();
        }
    }

    /** Recreates the missing mirrors as far as there is room, those of the log first. */
    public void restoreMirrors() {
        files.stream().sorted(Comparator.comparing(MappedFile::isSparse)).forEach(MappedFile::restoreMirror);
    }

    /** Deletes the previous process's mirrors of files that are not open. Call it before any thread can create a file. */
    public void deleteUnusedMirrors() throws IOException {
        if (mirrorDirectory != null) {
            MirrorDirectory.deleteFiles(
                    mirrorDirectory.getPath(),
                    files.stream().map(file -> file.getPath().getFileName()).collect(Collectors.toSet()));
        }
    }

    /** Returns why a file has no mirror. */
    public Optional<IOException> findMirrorFailure() {
        return files.stream()
                .map(MappedFile::getMirrorFailure)
                .filter(Objects::nonNull)
                .findFirst();
    }

    public @Nullable MirrorDirectory getMirrorDirectory() {
        return mirrorDirectory;
    }

    public boolean hasFilesOnDisk() {
        return files.stream().anyMatch(MappedFile::isOnDisk);
    }

    /** Deletes the files on the disks whose links were lost, as after a reboot. */
    public void deleteOrphans() {
        diskDirectories.get().forEach(this::deleteOrphans);
    }

    public void deleteOrphans(Path diskDirectory) {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(diskDirectory, OVERFLOW_PREFIX + "*")) {
            for (Path entry : entries) {
                Path name = entry.getFileName();
                if (!name.toString().startsWith(ownOverflowPrefix)
                        && !inheritedNames.contains(name)
                        && isOverflowFile(entry)) {
                    Files.deleteIfExists(entry);
                }
            }
        } catch (IOException | DirectoryIteratorException e) {
            LOG.debug("Cannot delete the orphans in {}", diskDirectory, e);
        }
    }

    TmpfsReserve getReserve() {
        return reserve;
    }

    /** Throws if the growth of a staging file by {@code bytes} would need a disk, and take that disk's reserve. */
    void checkDiskReserve(BackingFile stagingFile, long bytes) throws IOException {
        if (diskReserveBytes == 0 || (!stagingFile.isOnDisk() && reserve.hasStagingFileSpace(bytes))) {
            return;
        }
        List<Path> candidates =
                stagingFile.isOnDisk() ? List.of(stagingFile.path().resolveSibling("")) : diskDirectories.get();
        // A move also takes space for the staging file's content.
        long requiredBytes = bytes + (stagingFile.isOnDisk() ? 0 : StagingFileSource.STAGING_FILE_BYTES);
        // The allocation itself moves a staging file out of a directory that is gone, whose total space is 0.
        if (!candidates.isEmpty()
                && candidates.stream()
                        .map(Path::toFile)
                        .allMatch(directory -> directory.getUsableSpace() - requiredBytes < diskReserveBytes)
                && candidates.stream().anyMatch(directory -> directory.toFile().getTotalSpace() > 0)) {
            throw new DiskReserveException();
        }
    }

    /** Demands more room than an allocation does, so that a file does not move back and forth. */
    void checkSpaceForReturn(long bytes) throws IOException {
        reserve.checkSharedMemorySpace(bytes);
    }

    void unregisterFile(MappedFile file) {
        files.remove(file);
    }

    /** Replaces {@code file} atomically. */
    static BackingFile createOnTmpfs(Path file, ContentWriter writer) throws IOException {
        Path temporaryFile = prepareTemporaryPath(file);
        BackingFile created = createBackingFile(temporaryFile, false, writer);
        try {
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            created.file().close();
            throw e;
        }
        return new BackingFile(created.file(), file, created.fileKey(), false);
    }

    /** Uses the working disk directory with the most free space, other than that of {@code previous}. Without one, throws {@code cause}. */
    BackingFile createOnDisk(Path file, Path previous, ContentWriter writer, IOException cause) throws IOException {
        // So the file takes disk.reserve only if no disk has room above it.
        List<Path> candidates = diskDirectories.get().stream()
                .map(directory -> Map.entry(directory, directory.toFile().getUsableSpace()))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
        for (Path diskDirectory : candidates) {
            if (previous.startsWith(diskDirectory) && Files.exists(previous)) {
                continue;
            }
            BackingFile backing;
            try {
                if (Files.getFileStore(diskDirectory).getUsableSpace() < StagingFileSource.STAGING_FILE_BYTES) {
                    continue;
                }
                Path target = diskDirectory.resolve(ownOverflowPrefix + overflowCount.incrementAndGet());
                backing = createBackingFile(target, true, writer);
            } catch (IOException e) {
                cause.addSuppressed(e);
                continue;
            }
            try {
                linkToDisk(file, backing);
            } catch (IOException e) {
                // The next process would find an outdated file under this name, or none.
                backing.file().close();
                Files.deleteIfExists(backing.path());
                cause.addSuppressed(e);
                continue;
            }
            return backing;
        }
        throw cause;
    }

    /** Replaces {@code file} atomically. */
    void linkToDisk(Path file, BackingFile backing) throws IOException {
        replaceLink(file, backing.path());
    }

    /** Atomically makes {@code file} a link to the overflow file {@code target}. */
    public void replaceLink(Path file, Path target) throws IOException {
        Path temporaryFile = prepareTemporaryPath(file);
        ShortLinks.createLink(temporaryFile, target);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private void checkFileSystem() throws IOException {
        if (tmpfsRequired
                && !Files.getFileStore(Directories.findExistingAncestor(path))
                        .type()
                        .equals("tmpfs")) {
            throw new IOException(path + " is no longer on a tmpfs");
        }
    }

    private static boolean hasOverflowName(Path file) {
        return OVERFLOW_NAME.matcher(String.valueOf(file.getFileName())).matches();
    }

    private static boolean isOverflowFile(Path file) throws IOException {
        return hasOverflowName(file) && FileModes.isOwnFile(file);
    }

    private static Path prepareTemporaryPath(Path file) throws IOException {
        MemoryDirectoryAccess.ensureDirectory(file.resolveSibling(""));
        Path temporaryFile = Path.of(file + TEMPORARY_SUFFIX);
        Files.deleteIfExists(temporaryFile);
        return temporaryFile;
    }

    private static BackingFile createBackingFile(Path target, boolean onDisk, ContentWriter writer) throws IOException {
        NativeFile file = NativeFile.create(target);
        try {
            writer.writeContent(file);
            return new BackingFile(file, target, Directories.readFileKey(target), onDisk);
        } catch (IOException e) {
            file.close();
            Files.deleteIfExists(target);
            throw e;
        }
    }

    private MappedFile registerFile(Path file, BackingFile backing, int mappedBytes, boolean sparse)
            throws IOException {
        try {
            MappedFile mapped = new MappedFile(this, file, backing, mappedBytes, sparse);
            files.add(mapped);
            return mapped;
        } catch (IOException e) {
            backing.file().close();
            throw e;
        }
    }
}
