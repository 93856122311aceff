package io.spongepool.report.log;

import java.nio.file.Path;
import java.util.List;

/**
 * The files that describe one job, in event order. Only a rolled Spark log has more than one.
 *
 * @param inProgress whether the file names show that the engine did not close the log
 * @param expected whether the user or the file name says that this is a log, so that other content is an error
 * @param hasAllFiles false if a file of a rolled log is missing or compacted
 */
public record JobLog(List<Path> files, boolean inProgress, boolean expected, boolean hasAllFiles, long sizeBytes) {
    /** Returns the file that identifies the log in messages. */
    public Path getLastFile() {
        return files.get(files.size() - 1);
    }
}
