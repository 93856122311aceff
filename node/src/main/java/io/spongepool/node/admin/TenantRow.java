package io.spongepool.node.admin;

import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.TenantUsage;
import io.spongepool.protocol.TierBytes;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's use of the cluster. A limit is null if there is none. If nodes differ in a setting, it is the smallest.
 *
 * @param name empty for the sessions of nodes that do not report tenants
 * @param memoryBytes what counts toward the share and the memory limit; unlike {@code storedBytes}, it includes parity
 */
public record TenantRow(
        String name,
        long sessionCount,
        long memoryBytes,
        TierBytes storedBytes,
        int weight,
        @Nullable Long memoryLimitBytes,
        @Nullable Long totalLimitBytes) {
    /** Returns the tenants of {@code members} in descending order of size. */
    static List<TenantRow> sumTenants(List<NodeSummary> members) {
        Map<String, TenantRow> rows = new TreeMap<>();
        members.stream().flatMap(TenantRow::streamRows).forEach(row -> rows.merge(row.name, row, TenantRow::addRow));
        return rows.values().stream()
                .sorted(Comparator.comparingLong(row -> -row.storedBytes.getTotal()))
                .toList();
    }

    private static Stream<TenantRow> streamRows(NodeSummary member) {
        List<TenantUsage> usages = member.inferDetails().tenants();
        if (usages.isEmpty() && member.sessionCount() > 0) {
            TierBytes bytes = member.storedBytes();
            return Stream.of(new TenantRow(
                    "", member.sessionCount(), bytes.localMemory() + bytes.remoteMemory(), bytes, 1, null, null));
        }
        return usages.stream()
                .map(usage -> new TenantRow(
                        usage.name(),
                        usage.sessionCount(),
                        usage.memoryBytes(),
                        usage.storedBytes(),
                        usage.policy().weight(),
                        toOptionalLimit(usage.policy().memoryLimitBytes()),
                        toOptionalLimit(usage.policy().totalLimitBytes())));
    }

    private TenantRow addRow(TenantRow other) {
        return new TenantRow(
                name,
                sessionCount + other.sessionCount,
                memoryBytes + other.memoryBytes,
                storedBytes.plus(other.storedBytes),
                Math.min(weight, other.weight),
                selectSmallerLimit(memoryLimitBytes, other.memoryLimitBytes),
                selectSmallerLimit(totalLimitBytes, other.totalLimitBytes));
    }

    private static @Nullable Long toOptionalLimit(long bytes) {
        return bytes == Long.MAX_VALUE ? null : bytes;
    }

    private static @Nullable Long selectSmallerLimit(@Nullable Long first, @Nullable Long second) {
        return first == null || (second != null && second < first) ? second : first;
    }
}
