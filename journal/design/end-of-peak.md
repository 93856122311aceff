# The end of a peak: the order of tasks, and the unwritten bytes

**Problem.** On 50 machines, [writing took 285 s and the last merges 76 s](time-table-50-machines.md), during which the disks were idle. Only 25 of
43 GiB were unwritten, and the disks wrote 1.06 bytes for each spilled byte. The [first experiments](schedule-experiments.md) had gained nothing from
any one rule.

**Decision.** Owners announce their remaining writes, so every node sees the end of a peak coming. From then on the longest merges go first, and
holders fill their limit on unwritten bytes. Write-back stays oldest first. In the simulator, `peak` on 50 workers went from 30.8 s to 27.4 s,
together with the changes to the disks and merges of the same time.

On real processes, `peak` with all changes of that time took 31.5, 30.8 and 37.9 s at c500e00d, against 35.2, 35.0 and 37.2 s at 5cb57710, in alternate runs on a machine that ran
nothing else. The mean task took 21.4, 21.1 and 26.0 s against 23.0, 22.3 and 23.1 s. The host withheld 103 core-seconds in the slow run and at most 38 in the others. Three more runs
of 60fad0c2, with 350 to 450 withheld, took 40.8 to 45.9 s; the old commit has no such runs. The new commit's testbed also has one flusher for each disk instead of two.
In three of the four timelines, lenders' disks fall to 65 to 86% busy for a while from about 16 s, although tasks wait for their turn. That was [probably the testbed's](least-slack.md#idle-disks-that-were-the-testbeds).
[On 50 machines](time-table-50-machines.md), the same changes were at first slower.

At 014a0b8d, on such a machine; seconds of the slowest tasks in each run. The two commits alternated, except in `peak`.

| | 5cb57710 | 014a0b8d |
|---|---|---|
| `peak` | | 33.8, 31.1, 34.6 |
| `evicted-peak` | 38.5, 40.4, 36.7 | 37.2, 40.8, 39.5 |
| `herd` | 10.8, 9.8, 9.5 | 10.1, 10.1, 9.9 |

So `evicted-peak` gained nothing, and `herd` may have lost 3%, where the simulator had predicted a gain. In the two slower runs of `peak`, lenders' disks were 79 and 83% busy, against 90%.

## A fluid model first

The model has the 30 tasks and 50 disks of `quarter-peak-50`, steps of 1 s, each owner's link, and the age of each unwritten byte. With the measured 78% of the disks'
rate, 21 GiB unwritten and merges at 250 MiB/s, it gave 374 s, where the machines took 361. The rows below assume 90% and 300 MiB/s. Cells are the seconds of the last and
of the mean task, and the bytes written for each byte. "Mixed" serves the smallest task first until 70% of all bytes are written, and then the largest.

| Write-back; unwritten GiB | Smallest first | Mixed | Largest first |
|---|---|---|---|
| Oldest first; 21 | 325, 191, 1.07 | 300, 196, 1.07 | 274, 239, 1.06 |
| Oldest first; 34 | 302, 179, 1.01 | **273, 185, 1.00** | 267, 233, 1.04 |
| Deleted last, with the kernel's expiry; 34 | 302, 179, 1.01 | 273, 185, 1.00 | 267, 233, 1.04 |
| Deleted last, moving pages to new files; 23 | 282, 175, 0.87 | 259, 181, 0.91 | 259, 227, 0.94 |
| Oldest first, read-once; 34 | 278, 163, 0.86 | 256, 171, 0.89 | 246, 220, 0.93 |
| Deleted last, moving pages, read-once; 23 | 263, 159, 0.77 | 244, 166, 0.81 | 233, 213, 0.85 |

- **Writing back the bytes that are deleted last gains nothing** while pages expire after 30 s: a lender's backlog is longer than that, so the kernel's flusher decides.
- Moving dirty pages to new files evades the expiry, but only below the background threshold, which is two thirds of the limit. It is worth 5% over a full limit. It
  would copy every unwritten byte each 20 s and change its address in the log. Not built.
- The mixed order has most of the gain of largest first, for 3% of the mean instead of 30%.

## When a task is critical

A [later rule](least-slack.md) has replaced this one, and the ranking from 85%.

A task is critical when its merge, at the link's rate, takes at least 1/*c* of the time that the holders need for all announced writes. Each owner sends its
remaining bytes, divided by the rate of its holders' disks, to those holders, and each holder reports the sum. The tracker could not serve: its figures are up to 10 s old.

Simulator, `peak` with 40 workers and lenders of similar sizes; seconds of the slowest three and of the mean task, one seed. Seeds differ by about 0.3 s.

| *c* | Never | 2 | 3 | 4 |
|---|---|---|---|---|
| Seconds | 30.4 (19.9) | 29.3 (20.4) | 28.9 (20.8) | 28.6 (21.7) |

With 15 workers, 3 cost the mean 9% and gained nothing, so *c* is 2. By itself the rule gives `peak` on 50 workers 29.7 (20.8) s for 30.8 (20.1), `herd` 9.4 for 9.7 and
`rolling-peak` 13.3 for 14.2, the last two with *c* = 3. The worst task's gain falls from 3.3x to 2.8x, since middle-sized tasks now end last.

- **Largest first needs memory.** Without a guard, `peak-4tb` went from 33.0 s to 41.7 s. So no task is critical until the announced writes are at most three times the free memory.
- Announced sizes are now compared to 1/64, not to a quarter of an octave. That rounding exists for written bytes, which grow.

## Aging

In a sustained overload, smallest first leaves the largest task on its own disk. A priority now rises with the session's age, as if its size shrank at a part of the
link's rate. Tasks that start together keep their order, and no common clock is needed. Simulator, six tasks of 300 to 800 MB on 10 workers that repeat for 60 s:

| Part of the link's rate | None | 1/8 | 1/4 | **1/2** |
|---|---|---|---|---|
| Longest task (mean), s | 56.4 (21.5) | 49.9 (21.5) | 40.3 (21.3) | 37.3 (22.3) |
| `rolling-peak`, 20 workers | 12.5 (6.0) | | 12.3 (6.0) | 12.2 (5.9) |

Wrong guess: that the rise can be steady. Loads are stale, so every waiting session exceeded the priority that they admitted, and five equal tasks wrote in lockstep: 18.8 s (18.5)
instead of 14.2 s (12.4). The age now counts in steps, at 1, 2, 4 and more backing times. That gives 14.3 s (12.6) there, and 38.2 s (21.4) above.

Sessions without a size need none, since the one that has written most goes first.

## Filling the limit

Holders ranked writers from half of their limit, and the equilibrium was at 60%. Ranking from 85% at first gained nothing, for two reasons.

1. The count of unwritten bytes included what the flusher had already written, so the real figure stayed at the background threshold. The write-back now follows the flusher.
2. **Parity throttled the stripes unseen.** A congested holder took parity in its disk tier, whose puts wait for the disk. In a small cluster all parity went to the
   fullest holder, whose disk then set the pace of every task. No other holder filled, so none ranked, and the first task ended at 136 s instead of 57 s (`true-peak`, 20 workers).
   Parity now goes to the memory tier and is evicted after the backing time.

| Simulator, as above | Seconds | `peak-4tb`, 20 workers |
|---|---|---|
| Critical tasks, with the flusher followed | 28.5 (19.9) | 34.9 to 35.7 |
| Parity in the memory tier, with merges that also read their own disk | 28.0 (19.5) | 37.4 to 38.3 |
| Parity evicted at once when memory is full | | 36.1 to 36.5 |
| Ranking from 85% throughout | 27.2 (19.1) | 39.3 to 42.4 |
| The same, except for a backing time after memory was full | | 36.7 to 41.5 |
| **Ranking from 85% once the announced writes fit in memory** | 26.5 (19.1) | 35.5 to 36.5 |

Parity in memory still cost 2% where memory runs out within seconds. So it uses the memory tier only under the same condition as the late ranking, and the early eviction is gone.

Wrong guess: that a full limit is always better. While it fills, all tasks write at once, which keeps more bytes alive, and only the bytes that are unwritten at the end save time.
Without size hints the end is unknown, and holders rank from half of the limit.

## Idle disks in a large cluster

With more lenders than a working set has members, the set held only lenders, since memory outranked a disk. The disks of owners whose tasks had ended then stayed idle: with
200 workers, the owners' disks wrote at 36% of their rate while 39 tasks still waited. Fifty workers cannot show this, since a set of 48 has nearly all of them. It probably explains
much of the 13% by which 500 machines were slower than 50.

Now a node with an idle disk replaces the most congested member while most members are congested, and half of the set stays with lenders for the clean copies. With 150 workers,
writing ends at about 24 s instead of 28 s. Adding 4 or 12 disks for each sample made no difference.

## A chunk that left memory too early

A holder with scarce memory evicted a chunk when a get reached its end. A merge whose buffer holds under two chunks for each run often reads that range first. The other ranges then came
from the disk, behind the flusher, and merges took up to 11 s instead of 6.5 s. Seconds with 50 workers and chunks of 512 KiB, and of `peak-4tb` with 20:

| Evict a read chunk | `peak` | `peak-4tb` |
|---|---|---|
| When a get reaches its end | 29.1 (20.8) | 34.8 (21.7) |
| Never | 27.3 (19.2) | 39.3 (23.5) |
| **When gets add up to its length** | 27.2 (19.4) | 34.7 (21.6) |

## Read-once merges

With immediate discards, the simulator writes 1.00 to 1.02 bytes for each byte instead of 1.04 to 1.05, and gains 0.2 to 0.5 s, within the noise. The model's 0.89 needs write-back that is oldest
first for each byte. But the flusher takes whole files, oldest first, and a session has one file on each holder, which is the oldest just when its merge starts. A stream for each half or quarter of a run's
offsets saved no more, and added 12 to 38% to the seeks. Discards therefore still wait for the backing time.

## Chunks that were fetched twice

On [50 machines](time-table-50-machines.md), merges became 30 s longer once prefetched chunks stayed in their receive buffers. Linux moves a page in its LRU list only at its first
`MADV_FREE`, so a reused buffer was the first to be reclaimed, with its unread chunk. The second fetch then found that the holder had released the chunk as read, and went to a disk.
Three changes address that; none was timed by itself on those machines.

- A buffer gets new pages 3 s after its first `MADV_FREE`. That brings some page faults back, which were not measured.
- A merge's prefetch takes half of the read budget.
- A holder with scarce memory keeps a read chunk for a tenth of the backing time, within 1/32 of its pool. Without that bound, three tasks on lenders of 53 MB were 6% slower.
  In the simulator, `peak-4tb` went from 36.0 s to 33.8 s.
