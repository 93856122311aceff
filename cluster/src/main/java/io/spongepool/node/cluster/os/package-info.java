/** Process and cgroup utilities of the cluster, the benchmark and the system tests. Not a stable API. */
package io.spongepool.node.cluster.os;
