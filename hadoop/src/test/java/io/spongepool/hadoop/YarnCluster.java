package io.spongepool.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.yarn.server.nodemanager.NodeManager;
import org.apache.hadoop.yarn.server.resourcemanager.ResourceManager;

/**
 * A ResourceManager and NodeManagers as separate processes on the local file system. They share a network namespace
 * that has only a loopback interface, because several Hadoop ports always bind the wildcard address.
 */
final class YarnCluster implements AutoCloseable {
    private final Path directory;
    private final Process namespaceHolder;
    private final List<HadoopProcess> processes = new ArrayList<>();

    YarnCluster(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.namespaceHolder = new ProcessBuilder(
                        "unshare",
                        "--map-root-user",
                        "--net",
                        "--uts",
                        "sh",
                        "-c",
                        "PATH=$PATH:/usr/sbin; ip link set lo up && hostname localhost && echo && exec cat")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(namespaceHolder.getInputStream().read())
                .as("namespace set-up")
                .isEqualTo('\n');
    }

    /** Starts one NodeManager for each Spongepool socket. */
    void startDaemons(List<Path> sockets) throws Exception {
        writeSiteConfiguration();
        // The default is one directory under /tmp for all runs, which fails once another user has created it.
        String attributeStore = "-Dyarn.node-attribute.fs-store.root-dir=" + directory.resolve("node-attributes");
        HadoopProcess resourceManager = startProcess(ResourceManager.class, List.of(attributeStore));
        List<HadoopProcess> nodeManagers = new ArrayList<>();
        for (int index = 0; index < sockets.size(); index++) {
            nodeManagers.add(startProcess(
                    NodeManager.class,
                    List.of(
                            "-Dyarn.nodemanager.address=localhost:" + (9100 + index),
                            "-Dyarn.nodemanager.localizer.address=localhost:" + (9200 + index),
                            "-Dyarn.nodemanager.webapp.address=localhost:" + (9300 + index),
                            "-Dmapreduce.shuffle.port=" + (9400 + index),
                            "-Dyarn.nodemanager.local-dirs="
                                    + getLocalDirectory().resolve("node-" + index),
                            "-Dyarn.nodemanager.log-dirs=" + directory.resolve("logs-" + index)),
                    "SPONGEPOOL_SOCKET=" + sockets.get(index)));
        }
        resourceManager.waitUntil(() -> resourceManager.readLog().contains("Transitioned to active state"));
        for (HadoopProcess nodeManager : nodeManagers) {
            nodeManager.waitUntil(() -> nodeManager.readLog().contains("Registered with ResourceManager"));
        }
    }

    /** Returns the parent of all NodeManagers' local directories. */
    Path getLocalDirectory() {
        return directory.resolve("local");
    }

    HadoopProcess startProcess(Class<?> mainClass, List<String> arguments, String... environment) throws IOException {
        List<String> prefix = new ArrayList<>(List.of(
                "nsenter",
                "--target=" + namespaceHolder.pid(),
                "--user",
                "--preserve-credentials",
                "--net",
                "--uts",
                "env",
                "JAVA_HOME=" + System.getProperty("java.home"),
                "HADOOP_HOME=" + directory));
        prefix.addAll(List.of(environment));
        Path logFile = directory.resolve(mainClass.getSimpleName() + "-" + processes.size() + ".log");
        HadoopProcess process = new HadoopProcess(prefix, getClassPath(), mainClass.getName(), arguments, logFile);
        processes.add(process);
        return process;
    }

    @Override
    public void close() {
        processes.forEach(HadoopProcess::close);
        namespaceHolder.destroyForcibly();
    }

    private String getClassPath() {
        return directory + ":" + HadoopProcess.TEST_CLASS_PATH;
    }

    /** Adds the values that depend on this run to the test resources yarn-site.xml and capacity-scheduler.xml. */
    private void writeSiteConfiguration() throws IOException {
        Configuration site = new Configuration(false);
        site.set("hadoop.tmp.dir", directory.resolve("tmp").toString());
        site.set(
                "mapreduce.jobtracker.staging.root.dir",
                directory.resolve("local-staging").toString());
        site.set(
                "yarn.app.mapreduce.am.staging-dir",
                directory.resolve("staging").toString());
        site.set("mapreduce.framework.name", "yarn");
        site.set("mapreduce.application.classpath", getClassPath());
        site.set("yarn.app.mapreduce.am.command-opts", HadoopProcess.JVM_OPTIONS);
        site.set("mapred.child.java.opts", HadoopProcess.JVM_OPTIONS);
        site.setInt("yarn.app.mapreduce.am.resource.mb", 1024);
        site.setInt("yarn.app.mapreduce.am.scheduler.heartbeat.interval-ms", 100);
        site.setInt("mapreduce.client.progressmonitor.pollinterval", 100);
        site.setInt("mapreduce.task.progress-report.interval", 200);
        site.setInt("mapreduce.task.io.sort.mb", 2);
        site.setLong("mapreduce.reduce.memory.totalbytes", 10 * Fixtures.MIB);
        try (Writer writer = Files.newBufferedWriter(directory.resolve("mapred-site.xml"))) {
            site.writeXml(writer);
        }
    }
}
