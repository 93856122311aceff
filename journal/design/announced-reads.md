# Announced reads: load a merge's chunks before it needs them

## Problem

On 500 machines the median merge took 384 s, where its link needs 45 ([the table](time-table-500-machines.md)). The disks' rate does not
explain that, but their latency does. The read cache has 32 MiB there, which lasts a merge 0.1 s. A missing chunk waited about 0.8 s for
its disk, so a merge moved 32 MiB in 0.8 s. That is 40 MB/s, and 36 were measured. Slow merges then let more pages age.

## Earlier attempts, all on the holder alone

Reduced `peak` with eviction on real processes; 35 s without eviction, and 51 s with it.

| Attempt | Slowest, s |
|---|---|
| Load the whole segment at the first miss | 97.5 |
| Windows that span resident slots | 63.1 |
| Clean copies capped at a quarter of the pool | 68.1 |
| Reads before write-back | 44.5 |

A holder cannot know which of its bytes come next, so longer guesses were evicted again before they were read.

## A model of eviction

The machines run DAMON on physical addresses: regions with at most one access in 5 s, an age of 60 s, 128 MiB/s, no anonymous pages. The
age is the region's and not the page's, and one write hardly resets it. So the simulator's `quarter-peak` sweeps the page cache every
100 s, and a clean page lives 0 to 100 s. That is harsher than the machines: the old code gains 0.96x in it, and gained 1.5x to 1.7x on them.
`evicted-peak` has the testbed's rule, 60% of the pages after a fixed age. The old code takes 45 s there, and 51 s on the testbed.

## Design

- **The owner announces** each file's next chunks to their holders, 25 s ahead at the rate at which the task would read without waits.
  It starts at 16 times the bytes read so far. A reader of one file at a time also announces the next files.
- **The holder loads only what is missing**, in disk order, and checks the announced slots four times a second. It never touches a
  resident page. Waiting reads go first, then the session with the fewest bytes left.
- **Those loads get 32 times the time of write-back**, except in a reclaim. The node's own tasks share their disk equally with writes.
- **A get takes its buffer after the load.** Before, gets that waited for the disk blocked the gets of loaded chunks.
- **Holders report lost clean copies**, so that the owner announces those chunks to its disk.
- **A clean copy stays after its first read** until memory is scarce. The holder decides that, since only it knows.
- **A session stops counting on local memory** once an eighth of its bytes there have been evicted. Each eviction had freed room for more.
- A session that is wholly in memory announces nothing, so the path without disks has no new message. Announcements that do not fit in
  memory, and merges too wide for whole chunks, are left to the read-ahead windows.

## What each change gains

Simulator, one seed, with size hints. Seconds of the slowest tasks, and in brackets the bytes read from disk for each spilled byte.
Differences under 5% are noise. `short-quarter-peak` has 10 workers and takes 67 s without eviction. The others have 15, and `peak` takes 29.5 s.

| Changes | `short-quarter-peak` | `evicted-peak` | `evicted-copies-peak` | `peak-4tb` |
|---|---|---|---|---|
| None | 247 (1.66) | 46.8 (0.37) | 61.1 (0.73) | 48.7 (0.50) |
| No refill of local memory | 224 (1.34) | 45.3 (0.33) | 60.4 (0.72) | 48.7 (0.50) |
| Announcements | 178 (1.06) | 39.9 (0.29) | 54.3 (0.51) | 35.6 (0.19) |
| Announcements before write-back | 182 (1.01) | 37.5 (0.23) | 51.2 (0.48) | 35.3 (0.17) |
| All of these | 118 (0.57) | 36.4 (0.20) | 53.4 (0.52) | 35.3 (0.17) |
| The [discardable pool](discardable-pool.md) alone | 73.6 (0.09) | 34.0 (0.09) | 61.9 (0.71) | 48.6 (0.50) |
| Everything | 66.0 (0.02) | 30.5 (0.05) | 51.5 (0.51) | 35.3 (0.17) |

`peak-4tb` has no eviction and half the memory, so announcements also help where chunks were placed on disk.

## On real processes

One quiet machine with 32 cores, three runs of each commit, alternately, with the same benchmark program. Seconds of the slowest tasks. The
gain of `peak` is that of the [mirror](tmpfs-mirror.md), which replaced the disk copies of staging. The hosts withheld 110 core-seconds in the
first run of cac0a257, 84 in the last of 9500f35f, and under 30 in the others.

| | cac0a257 | 9500f35f |
|---|---|---|
| `peak` | 45.2, 41.8, 43.6 | 34.8, 36.2, 35.3 |
| `evicted-peak` | 62.1, 64.0, 62.1 | 36.8, 35.8, 42.2 |
| Read from disk in `evicted-peak`, GiB | 5.8 to 6.0 | 1.0 to 1.2 |

`full-size-rescans-from-disk` took 20.4 s in one run on a loaded machine, against 102 s before. [Fifty machines](time-table-50-machines.md)
evict less than the simulator's sweep.

## What failed

| Attempt | Result |
|---|---|
| A lookahead from the measured rate | A slow merge got a short lookahead and stayed slow: 137 s against 123 s |
| A lookahead from the reader's offset | The prefetcher had already fetched a quarter of it, so there was no lead |
| Strict rank, with an exception after 2 s | A chunk that was evicted late stalled its merge for that long: 137 s against 130 s without any rank |
| Waiting reads first, and no rank | 130 s against 123 s with ranks |
| Half the lookahead | 130 s against 123 s |
| A waiting read ends a write's turn | No gain. The wait is the kernel's flusher, which takes over once write-back is starved |
| Windows always before announced slots | On a holder without memory, announced reads waited 15 to 26 s. Wrong guess: that the estimate of siblings' latency decayed too fast |

The rows with figures are `short-quarter-peak` without the discardable pool.

## What stands in the way

If discardable memory is evicted too, the peak gains only 2.0x, and 1.3x under the sweep. Tasks that wait for their turn write to their
own disks, their clean copies are gone minutes later, and each merge then reads half of its bytes from one disk.

Two rules against that were tried later, in `evicted-copies-peak` with 15 workers and the [large tasks first near the end](task-order.md). One seed:

| Rule | Slowest, s | Mean, s | Read for each byte |
|---|---|---|---|
| None | 57.1 | 36.8 | 0.51 |
| A task that has lost copies waits for its turn instead of writing to its own disk | 51.5 | 34.6 | 0.57 |
| Its disk serves other owners until its merge starts | 55.7 | 36.0 | 0.53 |
| Both | 52.8 | 38.7 | 0.63 |

Neither was kept. A task that only waits can starve, and so be slower than on local files. The gain is small because the disks are the bound: 1.1 bytes written and
0.5 read for each byte, with a seek for every two chunks read, keep all of them busy for 42 s, which is 2.4x. Only bytes that are read within their lifetime
of 6 s avoid that, and the largest task's link needs 12 s for its write and its merge. No real machine has evicted such memory so far.

## The owner's memory limited the holders' lookahead

The disks read three times the bytes that they served. Counters for each cause of a load, in `evicted-peak` with 6 owners and 4 lenders on real processes, showed why:

- **Half of all reads were not announced.** One lookahead served both the local disks and the holders, and it had to fit the local chunks into the owner's memory. On a full
  worker it was 0. Holders then guessed, with windows of a whole turn and with the rest of each file in idle time, and loaded parity, chunks with clean copies and chunks that had been read.
- The first evictions went unnoticed for too long, and slots waited for a check before they [moved](discardable-pool.md#the-move-follows-the-confirmation).

The two lookaheads are now separate. Simulator, means of two seeds; seconds of the slowest tasks and of the longest merges, and bytes read from disks for each byte:

| | `evicted-peak`, 15 workers | `peak-4tb`, 15 workers | `short-quarter-peak`, 10 workers |
|---|---|---|---|
| Before | 29.8, 6.7, 0.052 | 35.3, 10.8, 0.196 | 70.3, 16.2, 0.040 |
| Both, with a check of the oldest slots at each tick and the growing windows below | 28.8, 6.3, 0.027 | 32.1, 7.9, 0.144 | 67.6, 14.0, 0.010 |

`peak-4tb` has no eviction, so its gain is not that of the moves. In the other two, the gain is mostly that of the earlier check: without one they read 0.059 and 0.038, on a later commit.
On real processes, lenders had read 244, 443 and 125 MiB in three runs, and read 38 MiB in one run of the last row. Merges had waited for holders' disks for 6 to 26% of all blocked time, and now for 3%.

Two ways to spare a hedged rebuild's parity its read-ahead window were not kept. Few such rebuilds remain.

| Attempt | Result |
|---|---|
| Windows start at one slot and grow fourfold | An unannounced merge of 20 runs took 3.5% longer |
| The owner announces that one parity chunk | Beside a disk that stays 20 times slower, where the windows are useful, a merge just exceeded its test's bound of 2.5 times the normal time |
