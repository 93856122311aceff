package io.spongepool.node;

import io.spongepool.core.NodeCore;
import io.spongepool.core.port.EventLog;
import io.spongepool.node.admin.Text;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the events of the state machines to the node's log. */
final class OperatorLog implements EventLog {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCore.class);

    @Override
    public void info(String message) {
        LOG.info("{}", Text.escapeControlCharacters(message));
    }

    @Override
    public void warn(String message) {
        LOG.warn("{}", Text.escapeControlCharacters(message));
    }
}
