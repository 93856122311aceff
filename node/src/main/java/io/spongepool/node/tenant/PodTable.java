package io.spongepool.node.tenant;

import io.spongepool.node.admin.DisplayText;
import io.spongepool.node.config.Settings;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the Kubernetes namespace of a process in what the kubelet creates for its pod: a cgroup and a log directory. */
final class PodTable {
    private static final Logger LOG = LoggerFactory.getLogger(PodTable.class);

    /**
     * Matches both cgroup drivers. Only the kubelet's own names may precede the pod's, because a user can create any name
     * in a delegated subtree. {@code ..} appears if this process has a cgroup namespace.
     */
    private static final Pattern POD_CGROUP = Pattern.compile(
            "(?m)^\\d+:[^:\\n]*:(?:/(?:\\.\\.|(?:-?(?:kubelet|kubepods|burstable|besteffort))++(?:\\.slice)?))+"
                    + "/(?:(?:kubelet|kubepods|burstable|besteffort)-)*+pod([0-9a-f_-]{32,36})(?:\\.slice)?(?:/|$)",
            Pattern.UNIX_LINES);

    private final Path logDirectory;
    private boolean failureLogged;

    PodTable(Path logDirectory) {
        this.logDirectory = logDirectory;
    }

    /** {@code cgroups} is the content of {@code /proc/PID/cgroup}. */
    Optional<String> findNamespace(String cgroups) {
        Matcher matcher = POD_CGROUP.matcher(cgroups);
        if (!matcher.find()) {
            return Optional.empty();
        }
        // The entries are NAMESPACE_NAME_UID, and neither name can have an underscore.
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(
                logDirectory, "?*_?*_" + matcher.group(1).replace('_', '-'))) {
            for (Path entry : entries) {
                return Optional.of(entry.getFileName().toString().split("_", 2)[0]);
            }
            logFailure("it has no entry for pod " + matcher.group(1));
        } catch (IOException | DirectoryIteratorException e) {
            logFailure(DisplayText.describeError(e));
        }
        return Optional.empty();
    }

    private void logFailure(String reason) {
        if (!failureLogged) {
            failureLogged = true;
            LOG.warn(
                    "A pod's sessions belong to their Unix user, because {} does not give its namespace: {}",
                    Settings.TENANTS_POD_LOG_DIRECTORY,
                    reason);
        }
    }
}
