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

## At the peak

With the disk scheduler, `fault-peak --variant repair` takes 45 s. The simulator reproduces it: with 50 workers whose tasks repeat their merges, the
fullest lender's death degrades 3,700 stripes, and each owner repairs about six a second. The guess was that the limit of four repairs in flight causes that.
Two seeds for each row, with the rebuild buffers raised in proportion:

| Repairs in flight | Until no stripe is degraded, s | Tasks' reads, MB/s |
|---|---|---|
| **4** | 38, 42 | 414, 418 |
| 8 | 35, 35 | 397, 410 |
| 16 | 32, 33 | 384, 397 |
| 32 | 30, 31 | 376, 391 |

The guess explains a third of the time after the 10 s delay. The rest is presumably the saturated disks, which now hold stripe members at the peak.
The last row would cost each node over 400 MiB more at full size, and the testbed is 5 s slower than the simulator, so the limit stays.
