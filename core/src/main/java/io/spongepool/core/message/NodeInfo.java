package io.spongepool.core.message;

/**
 * A node's identity.
 *
 * @param address the advertised {@code host:port}
 * @param machineId the failure domain
 */
public record NodeInfo(String address, String machineId, String rack) {}
