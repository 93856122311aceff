"""Runs Hadoop 3.4.3, Tez 0.10.5 and Hive 4.1.0 from the local Maven repository, on YARN daemons in the script's namespaces."""
import re
from xml.sax.saxutils import escape

from .fleet import *

LIBRARY_DIRECTORY = Path(__file__).parent
ENGINE_CLASS_PATH = ":".join(str(Path.home() / ".m2/repository" / name)
                             for name in (LIBRARY_DIRECTORY / "hadoop_engine_jars.txt").read_text().split())
JVM_OPTIONS = ("-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData " + " ".join(
    f"--add-opens=java.base/java.{name}=ALL-UNNAMED" for name in ("lang", "net", "nio", "util", "util.concurrent.atomic")))
MAP_PLUGIN = {"mapreduce.job.map.output.collector.class": "io.spongepool.hadoop.SpongepoolMapOutputCollector"}
REDUCE_PLUGIN = {"mapreduce.job.reduce.shuffle.consumer.plugin.class": "io.spongepool.hadoop.SpongepoolShuffle"}


def find_adapter_jar(engine):
    installed = Path(f"adapters/spongepool-{engine}.jar")
    return (installed if installed.exists() else next(Path(f"{engine}/target").glob("spongepool-*-all.jar"))).resolve()


def write_site_file(path, properties):
    path.write_text("<configuration>\n" + "".join(
        f"<property><name>{name}</name><value>{escape(str(value))}</value></property>\n"
        for name, value in properties.items()) + "</configuration>\n")


def format_options(properties):
    return [f"-D{name}={value}" for name, value in properties.items()]


class Engines:
    """The configuration directory, compiled job classes and processes of one worker, whose node has the given socket."""

    def __init__(self, fleet, socket, container_mib=512, heap_mib=400):
        self.fleet = fleet
        self.socket = socket
        self.directory = fleet.directory / "engines"
        self.configuration_directory = self.directory / "conf"
        self.configuration_directory.mkdir(parents=True)
        self.class_path = f"{self.configuration_directory}:{ENGINE_CLASS_PATH}"
        task_options = f"-Xmx{heap_mib}m {JVM_OPTIONS}"
        (self.configuration_directory / "log4j.properties").write_text(
            "log4j.rootLogger=INFO,console\nlog4j.appender.console=org.apache.log4j.ConsoleAppender\n"
            "log4j.appender.console.target=System.err\nlog4j.appender.console.layout=org.apache.log4j.PatternLayout\n"
            "log4j.appender.console.layout.ConversionPattern=%d{HH:mm:ss,SSS} %p [%t] %c{1}: %m%n\n")
        shutil.copy(self.configuration_directory / "log4j.properties", self.configuration_directory / "container-log4j.properties")
        self.write_site("core", {"hadoop.tmp.dir": self.directory / "tmp"})
        self.write_site("mapred", {
            "mapreduce.jobtracker.staging.root.dir": self.directory / "local-staging",
            "yarn.app.mapreduce.am.staging-dir": self.directory / "staging", "mapreduce.framework.name": "yarn",
            "mapreduce.application.classpath": self.class_path, "yarn.app.mapreduce.am.command-opts": task_options,
            "mapred.child.java.opts": task_options, "yarn.app.mapreduce.am.resource.mb": container_mib,
            "mapreduce.map.memory.mb": container_mib, "mapreduce.reduce.memory.mb": container_mib,
            "yarn.app.mapreduce.am.scheduler.heartbeat.interval-ms": 100, "mapreduce.client.progressmonitor.pollinterval": 200,
            "mapreduce.client.completion.pollinterval": 200, "mapreduce.job.reduce.slowstart.completedmaps": 1,
            "mapreduce.map.speculative": "false", "mapreduce.reduce.speculative": "false"})
        self.write_site("tez", {
            "tez.ignore.lib.uris": "true", "tez.cluster.additional.classpath.prefix": self.class_path,
            "tez.staging-dir": self.directory / "tez-staging", "tez.am.resource.memory.mb": container_mib,
            "tez.task.resource.memory.mb": container_mib, "tez.am.launch.cluster-default.cmd-opts": "-server",
            "tez.am.launch.cmd-opts": task_options, "tez.task.launch.cluster-default.cmd-opts": "-server",
            "tez.task.launch.cmd-opts": task_options, "tez.am.am-rm.heartbeat.interval-ms.max": 100,
            "tez.am.container.reuse.locality.delay-allocation-millis": 0,
            "tez.am.container.reuse.non-local-fallback.enabled": "true", "tez.am.node-blacklisting.enabled": "false",
            "tez.am.vertex.max-task-concurrency": 2, "tez.am.preemption.percentage": 0,
            "tez.am.sleep.time.before.exit.millis": 0, "tez.am.tez-ui.webservice.enable": "false",
            "tez.shuffle-vertex-manager.min-src-fraction": 1, "tez.shuffle-vertex-manager.max-src-fraction": 1,
            "tez.task.get-task.sleep.interval-ms.max": 20, "tez.dag.status.pollinterval-ms": 100,
            "tez.runtime.optimize.local.fetch": "false"})
        self.write_site("hive", {
            "javax.jdo.option.ConnectionURL": "jdbc:derby:memory:metastore;create=true",
            "datanucleus.schema.autoCreateAll": "true", "hive.metastore.schema.verification": "false",
            "metastore.try.direct.sql": "false", "hive.execution.engine": "tez", "hive.execution.mode": "container",
            "hive.stats.autogather": "false", "hive.stats.column.autogather": "false",
            "hive.materializedview.rewriting": "false", "hive.materializedview.rewriting.sql": "false",
            "hive.query.results.cache.enabled": "false", "hive.query.reexecution.enabled": "false",
            "hive.scheduled.queries.executor.enabled": "false", "hive.exec.counters.pull.interval": 200,
            "hive.rpc.query.plan": "true", "hive.tez.container.size": container_mib, "hive.tez.java.opts": task_options})

    def write_site(self, name, properties):
        write_site_file(self.configuration_directory / f"{name}-site.xml", properties)

    def compile_sources(self, *names):
        subprocess.run(["javac", "-J-XX:-UsePerfData", "-nowarn", "-proc:none", "-d", self.configuration_directory,
                        "-cp", ENGINE_CLASS_PATH, *(LIBRARY_DIRECTORY / name for name in names)], check=True)

    def start_java(self, name, main_class, arguments, heap_mib=400, extra_class_path="", java_options=()):
        """The output goes to the file that read_log(name) returns."""
        working_directory = self.directory / name
        working_directory.mkdir(exist_ok=True)
        java_home = Path(shutil.which("java")).resolve().parent.parent
        command = ["unshare", "--uts", "sh", "-c", 'hostname localhost; exec "$@"', "sh", "java", f"-Xmx{heap_mib}m",
                   *JVM_OPTIONS.split(), *java_options, f"-Djava.io.tmpdir={working_directory}",
                   "-cp", f"{self.class_path}:{extra_class_path}".rstrip(":"), main_class, *map(str, arguments)]
        environment = os.environ | {"JAVA_HOME": str(java_home), "HADOOP_HOME": str(self.directory),
                                    "SPONGEPOOL_SOCKET": str(self.socket)}
        with (self.directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(command, cwd=working_directory, env=environment, stdout=log, stderr=log)
        self.fleet.processes.append(process)
        return process

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def start_yarn(self, memory_mib=2048, properties=EMPTY_MAPPING, extra_class_path=""):
        self.write_site("yarn", {
            "yarn.resourcemanager.hostname": "localhost", "yarn.resourcemanager.connect.retry-interval.ms": 200,
            "yarn.resourcemanager.nodemanagers.heartbeat-interval-ms": 100, "yarn.scheduler.minimum-allocation-mb": 1,
            "yarn.nodemanager.aux-services": "mapreduce_shuffle",
            "yarn.nodemanager.env-whitelist": "JAVA_HOME,HADOOP_HOME,PATH,SPONGEPOOL_SOCKET",
            "yarn.nodemanager.resource.memory-mb": memory_mib, "yarn.nodemanager.vmem-check-enabled": "false",
            "yarn.nodemanager.pmem-check-enabled": "false",
            "yarn.nodemanager.disk-health-checker.max-disk-utilization-per-disk-percentage": 100,
            "yarn.node-attribute.fs-store.root-dir": self.directory / "node-attributes",
            "yarn.nodemanager.local-dirs": self.directory / "local", "yarn.nodemanager.log-dirs": self.directory / "logs",
            **properties})
        write_site_file(self.configuration_directory / "capacity-scheduler.xml", {
            "yarn.scheduler.capacity.root.queues": "default", "yarn.scheduler.capacity.root.default.capacity": 100,
            "yarn.scheduler.capacity.maximum-am-resource-percent": 0.9})
        self.start_java("resource-manager", "org.apache.hadoop.yarn.server.resourcemanager.ResourceManager", [], 300)
        self.node_manager = self.start_java("node-manager", "org.apache.hadoop.yarn.server.nodemanager.NodeManager", [], 300,
                                            extra_class_path)
        wait_until(lambda: "Registered with ResourceManager" in self.read_log("node-manager"), 120, "YARN did not start in 120 s")

    def start_hive(self, name, statements, properties=EMPTY_MAPPING, **arguments):
        (self.directory / f"{name}.sql").write_text(";\n".join(statements) + ";\n")
        directories = {key: self.directory / name / key for key in (
            "hive.exec.scratchdir", "hive.exec.local.scratchdir", "hive.downloaded.resources.dir",
            "hive.metastore.warehouse.dir", "hive.user.install.directory", "hive.querylog.location")}
        return self.start_java(name, "HiveScript", [*format_options(directories | properties), self.directory / f"{name}.sql"],
                               **({"heap_mib": 600} | arguments))

    def read_results(self, name):
        """Returns the outcome and the remaining text of each RESULT line by its name."""
        return {match[1]: (match[2], match[3]) for match in re.finditer(r"^RESULT (\S+) (\S+) ?(.*)$", self.read_log(name), re.MULTILINE)}

    def find_container_lines(self, pattern):
        return [line for path in sorted((self.directory / "logs").glob("*/*/*"))
                for line in path.read_text(errors="replace").splitlines() if re.search(pattern, line)]
