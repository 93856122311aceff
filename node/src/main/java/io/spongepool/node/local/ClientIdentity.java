package io.spongepool.node.local;

import io.netty.channel.unix.PeerCredentials;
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

    static ClientIdentity fromCredentials(PeerCredentials credentials) {
        try {
            long startTime = ProcfsProcessMonitor.readStartTime(credentials.pid());
            if (startTime >= 0) {
                return new ClientIdentity(credentials.uid(), credentials.pid(), startTime);
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot watch process {}", credentials.pid(), e);
        }
        return new ClientIdentity(credentials.uid(), 0, 0);
    }
}
