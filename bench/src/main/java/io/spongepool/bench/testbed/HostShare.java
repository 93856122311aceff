package io.spongepool.bench.testbed;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * This host's part of a scenario on several hosts. Node {@code n} runs on host {@code n % hosts.size()}.
 *
 * @param hosts empty if the whole scenario runs here
 * @param startTime when all hosts start their tasks
 * @param holdDuration how long after that the nodes keep serving other hosts
 */
public record HostShare(
        List<String> hosts, int index, int firstPort, Path tlsDirectory, Instant startTime, Duration holdDuration) {
    public boolean isDistributed() {
        return !hosts.isEmpty();
    }

    public boolean isLocal(int nodeIndex) {
        return hosts.isEmpty() || nodeIndex % hosts.size() == index;
    }

    public String getHost(int nodeIndex) {
        return hosts.get(nodeIndex % hosts.size());
    }

    public int getPort(int nodeIndex) {
        return firstPort + nodeIndex / hosts.size();
    }
}
