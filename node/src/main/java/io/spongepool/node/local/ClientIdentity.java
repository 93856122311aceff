package io.spongepool.node.local;

import io.spongepool.node.os.ProcfsProcessMonitor;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process at the other end of a connection, as the kernel reports it.
 *
 * @param processId 0 if a PID namespace or {@code hidepid} hides the process
 */
record ClientIdentity(int userId, long processId, long processStartTime) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientIdentity.class);

    static ClientIdentity identifyProcess(int userId, int processId) {
        try {
            long startTime = ProcfsProcessMonitor.readStartTime(processId);
            if (startTime >= 0) {
                return new ClientIdentity(userId, processId, startTime);
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot watch process {}", processId, e);
        }
        return new ClientIdentity(userId, 0, 0);
    }
}
