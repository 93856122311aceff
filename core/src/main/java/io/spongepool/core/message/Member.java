package io.spongepool.core.message;

/** A node and its last reported capacity. */
public record Member(NodeInfo node, Load load) {}
