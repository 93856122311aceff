# The order at the end of a peak: remaining time, and the owners that wait

**Problem.** [On 500 machines](time-table-500-machines.md), the 120 largest tasks all ended their writes between 205 and 247 s, although the [order](end-of-peak.md) put the
largest first. The last three tasks ran on machines that lost half of their cores, and had waited for their turn like any task of their size.

**Decision.** A holder ranks the owners that wait as well as those that write. A critical session is ranked by the least time that it still needs, at its own node's speed.
An owner writes one run at a time to its own disk.

**Result.** The order now takes effect, but **it shortens a peak only where memory is short or an owner is slow.** `peak` gains about 2% from all changes here, and misses
its targets of 25 s, a mean of 17 s and 0.9 disk bytes for each byte. Cells are the seconds of the slowest tasks and, in brackets, of the mean task.

| `peak` on real processes; alternate runs on an idle 32-core machine, with `--dir /dev/shm` | First | Second | Third |
|---|---|---|---|
| 8d9e507b without these changes | 36.7 (28.7) | 31.7 (22.0) | 31.0 (21.5) |
| 8d9e507b | 30.6 (21.9) | 31.3 (22.0) | 30.5 (21.9) |

The host withheld 94 core-seconds in the slow run, and at most 25 in the others. The disks wrote 1.05 bytes for each byte in both rows.

One run of `quarter-peak-50` took 285 (197) s, beside 287 (194) and 284 (193) s for two builds without the new order. Its largest tasks ended their writes at 166 to 200 s, and
those of 13 to 15 GiB wrote last, as intended. But 90% of the writing ended at 231 s instead of 222 s: the disks wrote 1.04 bytes for each byte instead of 1.02, and lenders
kept 0.86 of their limit unwritten instead of 0.93. No owner of that run was slow throughout.

## Why the order had little effect

A holder knew only the owners with a put in the last second. Once it admitted more owners than it knew, it admitted all. So a small fall in congestion let every waiting task
write, and the admitted ones got under half of their link's rate. Now `ANNOUNCE_WRITES` carries the owner's priority. At the end of a peak a holder admits three owners at its
limit, and one more for each 6% less congestion.

## When a task is critical

The old rule compared the merge with half of the forecast. The new one compares the remaining writes plus the merge with 1/*c* of it, and serves the longest remainder first.
A task that falls behind thus rises, and one that is ahead yields. A fluid model of `quarter-peak-50`, with writes at 200 MB/s and merges at 290 MB/s:

| Rule | Seconds | Most live GB |
|---|---|---|
| Smallest first | 339 (198) | 183 |
| Merge time, *c* = 2; 3; 4 | 318 (203); 310 (207); 306 (215) | 241; 274; 290 |
| Remaining time, *c* = 1; 1.5; 2 | 309 (204); 301 (213); 298 (219) | 223; 268; 294 |
| Largest first | 287 (250) | 293 |

*c* is 1.25. With 1.5, the simulated `peak` ran out of memory and took 28.3 s.

## What each change gains

Simulator, with hints unless stated; one figure for each seed. For `peak-12tb`, holders admitted two owners, and one more for each 8%.

| Scenario, workers | Before | Remaining time | And waiting owners ranked |
|---|---|---|---|
| `peak-12tb`, 50 | 27.4 (20.3) | 27.1 (20.4) | 27.2 (19.0) |
| `peak`, 50 | 27.5 (20.0), 27.6 (19.6), 27.6 (20.1) | | 27.9 (19.5), 27.4 (19.3), 27.3 (19.5) |
| `peak-4tb`, 20 | 36.4 (24.0), 34.0 (22.3) | | 31.1 (20.3), 32.5 (21.1) |
| The same without hints | 47.5 (35.7) | | 42.3 (30.3) |
| `evicted-peak`, 25 | 29.6 (21.2) | | 29.7 (20.8) |
| `busy-peak`, 25 | 45.3, 45.2, 45.6 | | **47.0, 46.4, 46.2** |
| `rolling-peak`, 30 | 15.9, 16.1, 16.0 | 16.7 | **16.5, 16.3, 16.5** |
| `herd`, 50 | 8.1 (1.7) | | 8.1 (1.7) |

So `busy-peak` and `rolling-peak` lose 2.5%. With *c* = 1.6, `busy-peak` takes 45.5 s, for 4% more of the mean. With one of nine owners at a third of its speed, ranking by the
node's own speed raises the slowest task's speedup from 2.84 to 3.12.

**One run at a time.** Staging held the end of one run and the start of the next, and their chunks were placed in turns. Each file has its own stream on the owner's disk, so
that disk sought every 2 MiB. A sealed file now keeps its turn. In `peak`, owners' seeks fell from about 10,200 to 7,400, and disks that only write went from 87% to 91% of their rate.
Keeping the turn for stripes too put two simulated merges just over their tests' bounds, and saves no seek, since a holder has one stream for each session.

**Tasks' own files** counted as another job's writes, so an owner reserved 36% of its dirty limit for ten write-back delays. They no longer do, and in a small `peak` the limit returns when
the task ends. On the 50 machines it still stayed at about 180 of 300 MiB. The cause was [the node's own syncs](own-files-at-the-peak.md), at least on one machine.

## Idle disks that were the testbed's

In five of six runs of `peak`, all disks fell to 52 to 80% busy from about 15 s, while lenders' unwritten bytes stayed constant. The total rate was then about 430 MiB/s, and the runs
took 32.7 to 37.2 s, against 31.2 s for the sixth. With the disk images on tmpfs this happened in none of six runs, so the test machine's own disk was the probable limit. The
benchmark now prints `disk_late_seconds_max`; it was not recorded in the slow runs. Wrong guess: a fault of the admission.

## What failed

Simulator, `peak` on 50 workers, against 27.3 to 27.9 s. None is committed.

| Attempt | Result |
|---|---|
| A stripe needs half or three quarters of the holders to admit it, and not nine | 28.6 to 29.2 s before waiting owners were ranked, since the limit filled less; no change afterwards |
| A merging owner always lends its disk | 28.7 to 29.2 s. More chunks go to disk tiers, with parity and a clean copy |
| Stripes of 12 or 16 | 26.9 and 27.4 s, and 1.02 bytes written. Each rebuild would fetch up to twice as much |
| Seven small tasks pause, lend their disks and write last, at a fixed time | 26.9 to 27.2 s, for 5% more of the mean. Those tasks gain 1.7x instead of 3x, and one append lasts for most of the peak. The fluid model gave 6% |

## What stands in the way

- **The disks write until 24.5 s.** They take 1.05 bytes for each byte at 72 to 94% of their rate. The worst are those of finished owners, whose small limit allows only short extents.
- **No byte can stay unwritten for long.** With the kernel's expiry, the limit is 4.6x, which is the target itself. Evading it needs [copies of dirty pages](end-of-peak.md#a-fluid-model-first).
- **The last merges take 6 s.** Only tasks that have not used their own disks could end later and be short, and that is the pause above.

## All changes of that time together, on one machine

b2804940 against b40a7144, three alternate runs each on a machine that ran nothing else, with the disk images on tmpfs. Seconds of the slowest tasks, and in brackets of the mean task.
The host withheld 43 core-seconds in the first round of b2804940, and 5 to 15 in the others.

| | b2804940 | b40a7144 |
|---|---|---|
| `peak` | 32.4 (22.8), 30.6 (21.0), 30.7 (21.0) | 32.2 (22.2), 32.2 (22.3), 30.7 (22.0) |
| `evicted-peak` | 34.3 (23.6), 33.1 (23.0), 33.0 (22.7) | 33.1 (23.7), 33.3 (23.3), 33.0 (23.4) |
| `herd` | 9.4 (2.44), 9.8 (2.45), 9.6 (2.43) | 9.7 (2.53), 9.7 (2.53), 9.7 (2.46) |
| Disk bytes for each byte: `peak`; `herd` | 1.045; 0.87 | 1.056; 0.89 |

**There is no gain, and the mean task of `peak` has probably lost 5%.** The order alone did not change that mean. The [disk mirror](tmpfs-mirror.md), which b2804940's benchmarks
turned off, is the first suspect: these scenarios keep the seek time and write back ten times as often. That was not separated.
