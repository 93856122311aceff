package io.spongepool.core.message;

/**
 * A member that a tracker has heard from in the past, but not recently.
 *
 * @param silenceMillis the time since its last report; 0 if the tracker has just restarted and still expects one
 * @param idle whether its last report is known to have shown no session
 */
public record SilentMember(NodeInfo node, long silenceMillis, boolean idle) {
    public boolean isDown() {
        return silenceMillis > 0;
    }
}
