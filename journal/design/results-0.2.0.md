# The published figures of release 0.2.0

The manual had these figures until release 0.3.0. They are of commit 0ba9d7b unless they are marked as earlier, with the [same testbed](../../docs/benchmarks.md#method),
but with 64 MiB of client buffers (`--set client-memory=64m`) and without the [mirrors](tmpfs-mirror.md). Local files were timed once.
[Another entry](combined-results.md#the-frozen-commit) has all runs of the peaks.

## Many large spills

These are the median and range of three runs on VMs with 32 AMD EPYC cores. A figure without a range is one run.

| Scenario | Local files, s | Spongepool, s | Speedup | Speedup of the mean task |
|---|---|---|---|---|
| `herd`: 30 skewed tasks that fit in idle memory | 68.2 | 9.4 (9.2 to 9.6) | 7.3 | 4.9 |
| `fault-peak`: the fullest lender is killed | 110.9 | 36.3 | 3.1 | 3.3 |
| `busy-peak`: other jobs want every disk | 204.8 | 61.3 (57.9 to 63.4) | 3.3 | 3.5 |
| `scan-peak`: other jobs read through every page cache | 205.0 | 63.9 | 3.2 | 3.2 |
| `peak-text`: against the plain files of `peak` | 110.9 | 15.1 (13.5 to 16.0) | 7.3 | 6.3 |
| `peak-text`: against files with LZ4 | 51.9 | the same | 3.4 | 2.9 |
| `fast-disk`: disks faster than the link | 5.9 (5.8 to 6.0) | 5.7 (4.5 to 6.0) | 1.0 | 1.1 |

In `busy-peak` the other jobs lose 1,570 s in all and at most 42 s, against 2,918 s and 141 s beside local files. If the tasks of
`fault-peak` keep their files, the repair ends after 34 s.

The gain needs CPU time. On [VMs whose hosts were overloaded](combined-results.md#the-frozen-commit), `peak` took up to 57 s
and `peak-text` up to 27 s.

The next two are three runs on 8 cores, and `true-size` is three runs on [14 separate VMs](true-size.md) whose links
carried 70 to 590 MiB/s.

| Scenario | Local files, s | Spongepool, s | Speedup |
|---|---|---|---|
| `single-small`: one spill of 6 GiB | 91.7 | 19.5 (14.8 to 26.8) | 4.7 |
| `busy-disk-small`: the same beside another job | 109.3 | 16.6 (15.7 to 17.8) | 6.6 |
| `true-size`: six spills of 15 GiB, at full size | 213.1 | 99.3 (98.9 to 114.7) | 2.1 |

## Whole jobs

In a checkout, `bench` downloads an engine and times a real job on a worker with a 150 MiB/s hard disk, a 10 Gbit/s link and 12
lenders. In `busy-disk`, another job reads the disk. The figures include the engine's start, and are the median and range of three
runs on an idle VM with 8 cores; stock ran once. That VM supplies unused memory slowly, which probably costs the RAM disk some seconds.

| Scenario | Variant | Stock, s | Spongepool, s | Stock on a RAM disk, s |
|---|---|---|---|---|
| `hadoop`: a join of 4 GiB, two thirds of it in one reducer with a 512 MiB heap | `idle-disk` | 63 | 35 (30–39) | 35 (34–36) |
| | `busy-disk` | 81 | 32 (30–109) | 40 (37–44) |
| `tez`: a join of 3 GiB on YARN, two thirds of it in one task with a 400 MiB heap | `idle-disk` | 66 | 52 (48–55) | 52 (51–53) |
| | `busy-disk` | 80 | 57 (50–58) | 53 (49–56) |
| `hive`: 1.6 GiB on Tez, 90% of it under one key | `join` | 81 | 65 (64–74) | 67 (58–71) |
| | `window` | 72 | 65 (62–73) | 72 (60–75) |
| `spark`: a sort of 8 GiB with a 1 GiB heap, 90% of it in one task | `idle-disk` | 147 | 42 (36–48) | 61 (58–65) |
| | `busy-disk` | 177 | 43 (42–44) | 49 (46–66) |
| | `wide-shuffle`, two runs | 437, measured earlier | 179, 182 | 61, 46 |
| `pig`: a GROUP of 2 GiB with a 512 MiB heap, 90% of it in one group | `idle-disk` | 171 | 50 (45–51) | 64 (63–68) |
| | `busy-disk` | 210 | 51 (49–62) | 66 (65–82) |

In Hadoop's run of 109 s, the testbed reported an overloaded machine.

Three scenarios are best cases, because little but spills uses the limited disk. Hadoop's map output is on tmpfs, and stock Hadoop
merges 100 runs at once. Only Pig's bags use the disk. Spark's rows grow after the shuffle, except in `wide-shuffle`. In one
run of Spark's `busy-disk`, the other job lost 88% of its rate to stock Spark and 9% to Spongepool.

## Small spills

The sweeps `small` (from a new JVM), `call-size` and `threads`, on a worker with 8 cores and 12 to 16 GiB of idle memory. Each figure is
the median of three runs. All these spills fit in the page cache; see [the short circuit](../../docs/client.md#the-short-circuit).

| Spill | Local files, ms | Spongepool, ms |
|---|---|---|
| One file of 4 KiB | 15 | 10 |
| One file of 16 MiB | 27 | 35 |
| One file of 256 MiB | 172 | 279 |
| 4,096 files of 4 KiB; of 64 KiB | 479; 624 | 132; 351 |
| 1 GiB through 4,096 open writers | 1,664 | 1,709 |
| 2 GiB in calls of 4 KiB; 64 KiB; 1 MiB | 2,408; 1,344; 1,077 | 2,099; 1,824; 1,628 |
| 2 GiB from 1; 4; 16 threads | 1,516; 472; 282 | 1,913; 646; 553 |

## Wide merges

The sweep `wide-merge` spills 1,000 MiB. Remote memory ran on 8 cores, and the other columns on 4. Each figure is one run. Without
lenders, a call took up to 30 s. These runs had 64 MiB of client buffers; with 8 MiB, 2,000 runs in remote memory took 50 s on a loaded machine.

| Runs | Remote memory, s | No lenders, s | Local files, s |
|---|---|---|---|
| 100 | 2.1, 1.8, 1.7 | 27, 26, 27 | 33 |
| 1,000 | 4.2, 3.8, 3.2 | 77, 83, 80 | 188 |
| 2,000 | 4.1, 3.8, 3.5 | 112, 101, 104 | 206 |
| 5,000 | 5.4, 5.5, 4.8 | 291, 285, 281 | 375 |
| 10,000 | 6.7, 7.3, 6.5 | | |

## CPU time and compression

In `threads`, writing a GiB to remote memory and reading it back takes 8 to 12 core-seconds in all processes together.

`peers` with 4 GiB on 8 cores, against replicated Valkey 9.1. These are the median and range of three runs.

| Tasks | Store | Spill time, s | Core-seconds per GiB | Memory, GiB |
|---|---|---|---|---|
| 1 | Valkey | 10.3 (7.0–13.5) | 16.8 | 8.3 |
| | Spongepool | 6.9 (5.0–9.3) | 12.5 | 4.9 |
| 16 | Valkey | 10.1 (8.8–10.2) | 20.0 | 8.5 |
| | Spongepool | 8.4 (8.0–12.9) | 19.2 | 8.0 |

In one run each on earlier builds, stored spills shrank 3.6 times for TeraSort, 2.1 for a Hive join, and 1.5 for TPC-H on Spark,
which has already compressed them.

## Reclaim

`reclaim-small` on 8 cores, at a fortieth of the full rates and sizes. Each lender holds at least 0.9 GB, of which under 10 MiB are
still cached at the end. Each figure is one run.

| Lenders that need their memory | Memory returned after, s | Longest call of a task, s |
|---|---|---|
| One | 10, 17, 7 | 8, 13, 11 |
| All | 13, 14, 21 | 23, 25, 23 |
| All, on disks that other jobs keep busy | 36, 25, 26 | 56, 33, 33 |

The first chunk leaves memory within 1 s.
