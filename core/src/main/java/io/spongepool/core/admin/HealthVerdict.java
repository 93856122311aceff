package io.spongepool.core.admin;

import java.util.List;

/**
 * The state of a health check.
 *
 * @param obstacles why another node may not be stopped yet; empty if it may
 * @param remainingWork the chunks to verify and stripes to repair, which the command of release 0.2.0 takes for progress
 * @param progressCount rises whenever some member has less of either to do
 */
public record HealthVerdict(List<String> obstacles, long remainingWork, long progressCount) {
    public HealthVerdict(String obstacle) {
        this(List.of(obstacle), 0, 0);
    }
}
