package io.spongepool.core.admin;

import java.util.List;

/**
 * The state of a health check.
 *
 * @param obstacles why another node may not be stopped yet; empty if it may
 * @param remainingWork the chunks to verify and stripes to repair, which fall while the cluster makes progress
 */
public record HealthVerdict(List<String> obstacles, long remainingWork) {}
