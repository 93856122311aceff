package io.spongepool.node.admin;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** Keeps the processes that were assigned to tenants across restarts, as the file {@code tenants}. */
public final class AssignmentFile {
    private static final int FORMAT_VERSION = 1;

    /** {@code startTime} distinguishes the process from a later one with the same id. */
    public record Assignment(long processId, long startTime, String tenant) {}

    private record StoredAssignments(int formatVersion, long writeMillis, List<Assignment> assignments)
            implements ReplicatedFile.Document {
        @Override
        public boolean isValid() {
            return formatVersion == FORMAT_VERSION
                    && assignments != null
                    && assignments.stream().allMatch(assignment -> assignment != null && assignment.tenant != null);
        }
    }

    private final ReplicatedFile<StoredAssignments> file;

    /** No copy is on a disk, because process ids end with the boot. */
    public AssignmentFile(Path memoryDirectory) {
        file = new ReplicatedFile<>(List.of(memoryDirectory), unused -> true, "tenants", StoredAssignments.class);
    }

    public List<Assignment> readAssignments() {
        return file.readDocument().map(StoredAssignments::assignments).orElse(List.of());
    }

    /** The result never completes if the file cannot be written. */
    public CompletionStage<Void> writeAssignments(Collection<Assignment> assignments) {
        return file.writeDocument(
                new StoredAssignments(FORMAT_VERSION, System.currentTimeMillis(), List.copyOf(assignments)));
    }
}
