package io.spongepool.hadoop;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.junit.jupiter.api.Test;

class AttemptSessionTest {
    private final AttemptSession session =
            new AttemptSession(new TaskAttemptID(), new Configuration(false), Reporter.NULL);

    /** IFile.Reader wraps any Throwable in an IOException, which a reducer may ignore. */
    @Test
    void refusesLaterOperationsAndCommitAfterError() {
        OutOfMemoryError error = new OutOfMemoryError("injected");
        assertThatThrownBy(() -> session.runOperation("Cannot read spill 1", () -> {
                    throw error;
                }))
                .isSameAs(error);

        assertThatThrownBy(() -> session.runOperation("Cannot read spill 2", () -> 0))
                .isInstanceOf(IOException.class)
                .hasRootCause(error);
        assertThatThrownBy(session::checkFailure)
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("Cannot read spill 1")
                .hasRootCause(error);
    }
}
