package io.spongepool.bench.scenario;

import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The {@code setting.KEY} values of a scenario, which apply to every node. */
public record NodeSettings(Map<String, String> values) {
    /**
     * Returns the pool, staging and read buffer of {@code node}, as the node resolves them.
     *
     * @throws IllegalArgumentException if the node would refuse the settings
     */
    public long resolveMemoryBytes(NodeSpec node) throws IOException {
        Map<String, String> settings =
                new HashMap<>(Map.of("node.host", "127.0.0.1", "memory.size", String.valueOf(node.memoryBytes())));
        settings.putAll(values);
        Path file = Files.createTempFile("spongepool-bench-", ".properties");
        try {
            NodeConfig config = NodeConfig.load(Files.writeString(file, LocalNode.formatSettings(settings)));
            return config.find(Settings.MEMORY_SIZE).orElse(node.memoryBytes())
                    + config.getStagingBytes()
                    + config.getReadBufferBytes();
        } catch (ConfigException e) {
            throw new IllegalArgumentException(
                    String.valueOf(e.getMessage()).replace(file.toString(), "Invalid scenario key setting.KEY"), e);
        } finally {
            Files.delete(file);
        }
    }
}
