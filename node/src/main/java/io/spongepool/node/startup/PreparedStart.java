package io.spongepool.node.startup;

import io.spongepool.node.admin.DisplayText;
import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.MirrorLocation;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Settings;
import io.spongepool.node.identity.TlsRecord;
import io.spongepool.node.memory.ReservedMemoryLimit;
import io.spongepool.node.metadata.LogSummary;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.recovery.LogLocator;
import io.spongepool.node.security.Credentials;
import io.spongepool.node.storage.DirectoryLock;
import io.spongepool.node.storage.memory.MemoryDirectoryAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The result of the first phase of a start, which locks the memory directory, restores the log and runs the checks that can
 * refuse the start.
 *
 * @param credentials null without TLS
 * @param logSummary of the log that the core will replay
 */
public record PreparedStart(
        MirrorLocation mirror,
        @Nullable Credentials credentials,
        DirectoryLock lock,
        KilledPredecessors predecessors,
        LogLocator logLocator,
        Optional<LogSummary> logSummary,
        TlsRecord tlsRecord) {
    public static PreparedStart prepare(NodeConfig config, NodeResources resources) throws IOException {
        StartupChecks.checkMachine(config);
        MirrorLocation mirror = MirrorLocation.select(config);
        Credentials credentials = config.get(Settings.TLS_ENABLED) ? loadCredentials(config) : null;
        Path memoryDirectory = config.get(Settings.MEMORY_DIRECTORY);
        MemoryDirectoryAccess.claimDirectory(memoryDirectory);
        NativeLibraries.prepareLoading(config);
        ReservedMemoryLimit.checkSize(config, ComponentSettings.createPoolSettings(config));
        FileModes.setPrivateUmask();
        MemoryDirectoryAccess.restoreMode(memoryDirectory);
        DirectoryLock lock = resources.registerResource(new DirectoryLock(memoryDirectory));
        long previousLockMillis = DirectoryLock.readLastLockMillis(memoryDirectory);
        lock.ensureLocked();
        config.getLookups().keepFileCurrent();
        KilledPredecessors predecessors = new KilledPredecessors(config, previousLockMillis != 0);
        LogLocator logLocator = new LogLocator(config, mirror.path());
        Optional<LogSummary> logSummary = logLocator.prepareLog();
        TlsRecord tlsRecord = new TlsRecord(config, credentials);
        tlsRecord.checkChange(logSummary);
        return new PreparedStart(mirror, credentials, lock, predecessors, logLocator, logSummary, tlsRecord);
    }

    private static Credentials loadCredentials(NodeConfig config) throws ConfigException {
        try {
            return Credentials.load(config.getTlsDirectory());
        } catch (IOException e) {
            throw new ConfigException(Settings.TLS_DIRECTORY + ": " + DisplayText.describeError(e), e);
        }
    }
}
