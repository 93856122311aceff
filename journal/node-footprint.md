# Node footprint

**Problem.** A node runs on every worker and is idle most of the day. The goals are under 100 MiB resident, under 1% of a
core, ready in 2 s, and a heap that can still grow to the metadata of 1 TB. The first node, with the serial collector and
a 16 MiB heap, had 108 MiB (with native memory tracking on).

All figures are single runs on a 32-core VM that other work kept at a load average of 12 to 200. Resident sizes repeat
within a few MiB; times are noisy and rank only the large differences.

## Resident memory

`pmap` showed 31 MiB in two malloc arenas that the JVM's own accounting did not explain: freed memory that glibc kept.
The heap was the first guess, and was wrong.

| Change | Resident, 7 to 10 s after the start | Kept |
|---|---|---|
| Serial collector, 16 MiB heap, `MALLOC_ARENA_MAX=2` | 108 MiB | yes |
| `TrimNativeHeapInterval` | 87 MiB | yes; it costs 0.02% of a core |
| Trim and `ArchiveRelocationMode=0` | 87 MiB, 6 MiB more of it shared | no: it gives up address randomization, and sharing needs several nodes on a machine |
| Those two and a 4 MiB young generation | 86 MiB | no |
| Those two and a class data archive of the node | 82 MiB | no |

The archive also started faster (1.5 and 2.2 s against 3.9 and 2.8 s at that moment's load). It must be rebuilt for each
JDK build and installation path, which needs a step at install time. It is the next thing to add if start-up matters more.

## Collector

One task wrote and read 4 GiB in 4 KiB chunks, through a prototype client. That is a million chunks, as many as 1 TB has
at the default size, and left about 220 MB live.

| Collector | Idle | Sum of pauses | Longest pause | Write rate |
|---|---|---|---|---|
| Serial, young generation fixed at 8 MiB (commit ba911fe) | 93 MiB | 14.0 s | 617 ms | 147 MiB/s |
| Serial, young generation a third of the heap | 89 MiB | 4.7 s | 538 ms | 244 MiB/s |
| G1 with 2 threads, two runs | 105 and 107 MiB | 2.5 and 1.9 s | 60 and 57 ms | 197 and 278 MiB/s |

Each G1 run was simultaneous with the serial run of the same position. The proportional serial collector is the default:
only it meets the idle goal, and an 80 GB spill has a thirteenth of this metadata. G1 is better near 1 TB, so the
operations page gives its options.

The serial collector shrinks the heap only in a full collection, which an idle node never reaches. `IdleHeapTrimmer`
requests one after the node has been empty at two checks 10 s apart. An earlier version needed only one empty check and
allowed 70% of the heap to be free; the owner above then stayed at 219 MiB, against 142 MiB now. The two changes were not
measured separately.

## Idle CPU

Percent of a core over 20 s, from each thread's `schedstat`, for a node that is not a tracker:

| Age | Total | JIT compilers | Core executor | Network | Pool limit and disks |
|---|---|---|---|---|---|
| 35 s | 1.57 | 0.44 | 0.32 | 0.29 | 0.31 |
| 2 min | 1.14 | 0.32 | 0.21 | 0.21 | 0.25 |
| 4 to 5 min, two runs | 0.88 and 0.98 | 0.18 and 0.11 | 0.20 and 0.23 | 0.20 and 0.26 | 0.18 and 0.22 |

A tracker needs 0.1 more. What remains is about 35 thread wake-ups a second at 0.2 ms each. Going lower needs a slower
tick and fewer reports while idle, not JVM options.
