package io.spongepool.cli;

import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Setting;
import io.spongepool.node.config.Settings;
import io.spongepool.node.security.CredentialFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = "Generate credentials and a configuration to copy to every worker. Existing files are kept.",
        sortOptions = false)
final class InitCommand implements Callable<Integer> {
    private static final List<Setting<?>> TEMPLATE_SETTINGS = List.of(
            Settings.CLUSTER_SEEDS,
            Settings.DISK_DIRECTORIES,
            Settings.RACK_SCRIPT,
            Settings.MEMORY_SIZE,
            Settings.MEMORY_DIRECTORY,
            Settings.NODE_SOCKET,
            Settings.HTTP_BIND);

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Gets node.properties and tls/. Default: ${DEFAULT-VALUE}")
    Path directory = Path.of(NodeConfig.DEFAULT_FILE).resolveSibling("");

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A setting, such as cluster.seeds=worker1,worker2,worker3.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException {
        Path configFile = directory.resolve("node.properties");
        Path tlsDirectory = directory.resolve("tls");
        if (!Files.exists(configFile)) {
            String text = createConfigText();
            NodeConfig.validateText(configFile, text);
            Files.createDirectories(directory);
            Files.writeString(configFile, text, StandardOpenOption.CREATE_NEW);
            // The node may run as another user, whatever the caller's umask is. The file has no secrets.
            Files.setPosixFilePermissions(configFile, PosixFilePermissions.fromString("rw-r--r--"));
            System.out.println("Wrote " + configFile);
        } else if (settings.isEmpty()) {
            System.out.println("Kept " + configFile);
        } else {
            throw new IOException(configFile + " exists, so --set does not apply; edit the file instead");
        }
        if (CredentialFiles.exists(tlsDirectory)) {
            System.out.println("Kept " + tlsDirectory);
        } else {
            CredentialFiles.generate(tlsDirectory);
            transferOwnership(tlsDirectory, directory);
            System.out.println("Wrote " + tlsDirectory);
        }
        System.out.println("Review the configuration, copy " + directory
                + " to every worker, and run there: spongepool node --config " + configFile);
        return 0;
    }

    /** Gives the private files to the owner of {@code reference}: the node could not read files that root wrote. */
    private static void transferOwnership(Path tlsDirectory, Path reference) throws IOException {
        if (!System.getProperty("user.name").equals("root")) {
            return;
        }
        try (Stream<Path> paths = Files.walk(tlsDirectory.toRealPath(), 1)) {
            for (Path path : paths.toList()) {
                Files.setAttribute(path, "posix:owner", Files.getOwner(reference), LinkOption.NOFOLLOW_LINKS);
            }
        }
    }

    private String createConfigText() {
        StringBuilder text =
                new StringBuilder("# One file serves all workers. docs/configuration.md lists every setting.\n");
        text.append(LocalNode.formatSettings(settings));
        for (Setting<?> setting : TEMPLATE_SETTINGS) {
            if (!settings.containsKey(setting.key())) {
                text.append('\n').append(setting.description().replaceAll("(.{1,100})(?: |$)", "# $1\n"));
                text.append('#')
                        .append(LocalNode.formatSetting(setting.key(), setting.defaultText()))
                        .append('\n');
            }
        }
        return text.toString();
    }
}
