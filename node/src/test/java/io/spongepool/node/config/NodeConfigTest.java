package io.spongepool.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spongepool.core.api.CoreSettings;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class NodeConfigTest {
    @TempDir
    Path directory;

    @Test
    void emptyFileHasTheDefaultsOfTheStateMachines() throws Exception {
        NodeConfig config = loadConfig("");
        for (Method getter : CoreSettings.class.getMethods()) {
            // This limit follows the JVM's heap.
            if (!getter.getName().equals("getMetadataBytes")) {
                Object[] arguments =
                        getter.getName().equals("getTenantPolicy") ? new Object[] {"user:1"} : new Object[0];
                assertThat(getter.invoke(config, arguments))
                        .as(getter.getName())
                        .isEqualTo(getter.invoke(Settings.CORE_DEFAULTS, arguments));
            }
        }
    }

    @Test
    void acceptsEveryDocumentedDefault() throws IOException {
        String text = Settings.listAll().stream()
                .map(setting -> setting + "=" + setting.defaultText())
                .collect(Collectors.joining("\n"));
        assertThat(ConfigFile.parseValues("defaults", text)).hasSameSizeAs(Settings.listAll());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "memory.size=4g\ndisk.directories=/a,/disk b",
                "\uFEFFmemory.size = 4 GiB \r\n\r\n  disk.directories = /a/, /disk b,\r\n",
                "memory.size:\u00A0\"4G\"\ndisk.directories=/a,\\\n  /disk b # two disks",
                "memory.size=4g\ndisk.directories=/a, \\\n  # /failed, \\\n  /disk b",
                "memory.size=4g\r\ndisk.directories=/a,\\\r\n#/failed,\\\r\n/disk b",
                "disk.directories=#/failed, \\\n  /a, # first \\\n  /disk b,\\\n  # /last\nmemory.size=4g",
                "# A comment \\\nmemory.size=4g\ndisk.directories=/a,/disk b"
            })
    void readsEquivalentSpellings(String text) throws IOException {
        NodeConfig config = loadConfig(text);
        assertThat(config.get(Settings.MEMORY_SIZE)).isEqualTo(4L << 30);
        assertThat(config.get(Settings.DISK_DIRECTORIES)).containsExactly(Path.of("/a"), Path.of("/disk b"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            memory.szie=1g|unknown setting 'memory.szie'; did you mean memory.size?
            disk.write_rate=1 MiB/s|did you mean disk.write-rate?
            memory.size=1g;memory.size=2g|memory.size is set twice, to '1g' and to '2g'
            memory.size=lots|memory.size: 'lots' is not a size
            chunk.size=3k|chunk.size: '3k' is not between 4 KiB and 4 MiB
            chunk.size=48k|chunk.size: 49152 is not a power of two
            staging.size=1m|staging.size: must be at least 4 MiB
            stripe.width=17|stripe.width: '17' is not between 1 and 16
            lease.duration=45|lease.duration: '45' is not a duration
            network.link-rate=10g|network.link-rate: '10g' could mean bits or bytes
            network.link-rate=10 Gb|network.link-rate: '10 Gb' could mean bits or bytes
            machine.id=None|machine.id: 'None' is not a name
            machine.id=${HOSTNAME}|machine.id: '${HOSTNAME}' is not a name
            cluster.seeds=auto|cluster.seeds: 'auto' is not a host
            tls.enabled=ture|tls.enabled: 'ture' is not true or false
            cluster.seeds=a:70000|cluster.seeds: '70000' is not between 1 and 65535
            cluster.seeds=a b|cluster.seeds: 'a b' is not host or host:port
            disk.directories=/a,/a/|disk.directories: '/a' is listed twice
            disk.directories=data|disk.directories: 'data' is not an absolute path
            memory.directory=/a;disk.directories=/a|/a is also memory.directory
            http.port=7420|http.port: must differ from node.port
            rack.id=a;rack.script=/b|rack.id: cannot be combined with rack.script
            """)
    void namesTheInvalidSetting(String lines, String expectedMessage) {
        assertThatThrownBy(() -> loadConfig(lines.replace(';', '\n')))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("node.properties", expectedMessage);
    }

    @Test
    void reportsAllErrorsAtOnce() {
        assertThatThrownBy(() -> loadConfig("seeds=a\nnode.port=x")).hasMessageContainingAll("'seeds'", "node.port");
    }

    @Test
    void seedsDefaultToTheNodePort() throws IOException {
        assertThat(loadConfig("node.port=9000\ncluster.seeds=a, b:1, [::1]").getSeeds())
                .containsExactly("a:9000", "b:1", "[::1]:9000");
    }

    @Test
    void shrinksAutomaticBuffersWithASmallPool() throws IOException {
        assertThat(loadConfig("memory.size=128m").getStagingBytes())
                .isEqualTo(Settings.CORE_DEFAULTS.getStagingBytes() / 2);
        assertThat(loadConfig("memory.size=0").getReadBufferBytes())
                .isEqualTo(Settings.CORE_DEFAULTS.getReadBufferBytes() / 4);
    }

    @Test
    void resolvesAdministratorsByNameOrNumber() throws IOException {
        assertThat(loadConfig("admin.users=root, 1234").getAdminUserIds()).containsExactlyInAnyOrder(0, 1234);
        assertThat(loadConfig("admin.users=4000000002").getAdminUserIds()).containsExactly((int) 4_000_000_002L);
        assertThatThrownBy(() -> loadConfig("admin.users=no-such-user"))
                .hasMessageContainingAll("admin.users", "no-such-user");
    }

    @Test
    void findsTheLocalAddressOfARoute() {
        assertThat(HostProbe.findSourceAddress(new InetSocketAddress("127.0.0.9", 7420))
                        .orElseThrow()
                        .getHostAddress())
                .isEqualTo("127.0.0.1");
    }

    @ParameterizedTest
    @CsvSource({"10,false,", "100,true,12500000", "25000,false,3125000000", "-1,true,"})
    void ignoresTheLowSpeedOfAVirtualDevice(String megabits, boolean physical, Long expectedRate) throws IOException {
        Files.writeString(directory.resolve("speed"), megabits + "\n");
        if (physical) {
            Files.createDirectory(directory.resolve("device"));
        }
        assertThat(HostProbe.readLinkRate(directory).orElse(null)).isEqualTo(expectedRate);
    }

    @Test
    void rateCapLowersTheLinkRate() throws IOException {
        assertThat(loadConfig("network.send-rate=1 Gbit/s").getLinkBytesPerSecond())
                .isEqualTo(125_000_000);
    }

    @Test
    void takesTheRackFromATopologyScript() throws IOException {
        assertThat(loadWithScript("echo /dc/rack-$1").getNodeInfo().rack()).isEqualTo("/dc/rack-127.0.0.1");
    }

    @ParameterizedTest
    @CsvSource({"exit 3,exit code 3", "true,did not print one rack", "echo /a /b,did not print one rack"})
    void rejectsAFailingTopologyScript(String script, String expectedMessage) {
        assertThatThrownBy(() -> loadWithScript(script)).hasMessageContainingAll("rack.script", expectedMessage);
    }

    private NodeConfig loadWithScript(String body) throws IOException {
        Path script = Files.writeString(directory.resolve("topology.sh"), "#!/bin/sh\n" + body);
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
        return loadConfig("rack.script=" + script);
    }

    private NodeConfig loadConfig(String text) throws IOException {
        return NodeConfig.load(Files.writeString(directory.resolve("node.properties"), text + "\nnode.host=127.0.0.1"));
    }
}
