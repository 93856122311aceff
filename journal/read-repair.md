# Repair while reads saturate the link

**Problem.** `fault` reported redundancy back after 11 s, but its tasks had deleted their files by then. With tasks that
keep reading (`fault --variant repair`), repair took 35.7 s, past the 30 s target. It starts after 10 s, fetches eight
chunks for each lost one, and is guaranteed a twelfth of the link.

| Option | Result |
|---|---|
| A third of the link | Not built. It meets the target by arithmetic, but slows a link-bound merge by half for as long as repair runs |
| **Store the chunk that a read has rebuilt** | 24.9 s. It needs no fetch, and its put uses the idle direction of the link |

One run each, on a 32-core VM that the scenario and other work overloaded. In the simulator, 222 stripes of a 768 MiB
file were degraded after 30 s without the change, and none with it (`SpillEfficiencyTest`). Parity chunks and the sub-chunk
reads of a wide merge still depend on the guaranteed share. The put is wasted when the task deletes the file right away.
