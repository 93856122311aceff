package io.spongepool.cli;

import io.spongepool.node.admin.BuildInfo;
import io.spongepool.node.admin.DisplayText;
import io.spongepool.node.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands of {@code bin/spongepool} that need no JVM of their own. */
@Command(
        name = "spongepool",
        description = "Cluster-wide spill files for batch jobs.",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        versionProvider = CliMain.VersionProvider.class,
        subcommands = {
            CliMain.DemoCommand.class,
            ClusterCommand.class,
            InitCommand.class,
            CliMain.NodeCommand.class,
            CliMain.MountCommand.class,
            StatusCommand.class,
            SessionsCommand.class,
            EndSessionCommand.class,
            AssignTenantCommand.class,
            DismissCommand.class,
            ReclaimCommand.class,
            LendCommand.class,
            DrainCommand.class,
            CredentialsCommand.class,
            CliMain.ClassPathCommand.class,
            CliMain.ArchiveClassesCommand.class,
            CliMain.BenchCommand.class,
            CliMain.ReportCommand.class,
            CommandLine.HelpCommand.class
        })
public final class CliMain {
    // The script runs these itself. They are declared for the usage text and for errors in their arguments.

    @Command(
            name = "demo",
            description = "Run a skewed Hadoop job on a local cluster, kill a lender and verify the output.")
    static final class DemoCommand {}

    @Command(name = "bench", description = "Run a benchmark scenario against local disk.")
    static final class BenchCommand {}

    @Command(name = "report", description = "Summarize the spills in the job logs of MapReduce, Tez and Spark.")
    static final class ReportCommand {}

    @Command(name = "mount", description = "Serve a directory for the temporary files of any program.")
    static final class MountCommand {}

    @Command(name = "classpath", description = "Print the client's class path.")
    static final class ClassPathCommand {}

    @Command(name = "archive-classes", description = "Write a class data archive, with which a node starts faster.")
    static final class ArchiveClassesCommand {}

    @Command(name = "node", description = "Run one node in the foreground. SIGTERM stops it gracefully.")
    static final class NodeCommand {
        @Option(names = "--config", paramLabel = "FILE", description = "Default: ${DEFAULT-VALUE}")
        Path configFile = Path.of(NodeConfig.DEFAULT_FILE);
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"spongepool " + BuildInfo.readBuild()};
        }
    }

    private CliMain() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CliMain())
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler(CliMain::reportError)
                .execute(arguments));
    }

    private static int reportError(Exception error, CommandLine command, CommandLine.ParseResult parseResult)
            throws Exception {
        if (!(error instanceof IOException
                || error instanceof UncheckedIOException
                || error instanceof IllegalArgumentException)) {
            throw error;
        }
        command.getErr().println("spongepool: " + DisplayText.describeError(error));
        return 1;
    }
}
