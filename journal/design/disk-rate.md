# Keeping a busy disk at its rate

## Problem

[On 50 machines](time-table-50-machines.md), lenders' disks were 98% busy but wrote at 68 to 79% of their rate, with a seek for each 1.1 MiB.

## Method

The emulated disks logged each request, and `perf` recorded `block_bio_queue` and `ext4_allocate_blocks` for their devices. That gives each seek its
thread, file and offset. All figures are single runs on three cores of a loaded machine, so times are only indicative. "Rate" is the share of the time in which a disk
transfers, over the 2 s intervals in which it is at least 90% busy with writes.

| Scenario | Definition |
|---|---|
| Real rate | `quarter-peak` with 3 owners and 3 lenders of 1.5 to 2 GB, a headroom of 512 MiB, tasks of 1.9 to 3 GB, and a quarter of its delays |
| Scaled rate | `scaled` with 8 tasks of 400 to 800 MB on 4 owners, 5 lenders of 1.3 GB, a headroom of 200 MiB, a write-back delay of 10 s and a backing time of 17 s |

## Causes

Lenders' seeks before any change:

| Cause | Real rate | Scaled rate |
|---|---|---|
| Requests of two writing threads alternate in the queue | 1,042 | 1,911 |
| The node's next turn is in another file | 314 | 669 |
| ext4 continues a file elsewhere, at most every 8 MiB | 311 | 304 |
| Metadata, which the flusher writes in each of its rounds | 213 | 872 |
| All | 2,154 | 4,180 |

Probes, holes and unlinks caused almost none. The testbed's ext4 has no journal, so commits were not measured.

The other thread is the kernel's flusher. It runs while the dirty pages exceed half of the kernel's limit, which is two thirds of the release budget, and for each file that
has been dirty for 30 s. It keeps the queue full, so a second writer gets the free entries one to four at a time, and each switch is a seek.

**Part of this was the testbed's.** Its [expiry program](testbed.md) was a third writer, where a kernel has only one flusher. Those two alternated for a quarter to a half of the seeks.

## Options

| Option | Result |
|---|---|
| Stay below the flusher's thresholds, and seal files by age | Not built: it gives up a third of the budget, and other jobs' dirty pages start the flusher too |
| Write the file that the flusher writes | Not built: the two threads would still split its pages |
| **Submit nothing while the flusher writes the node's files** | Chosen |
| **Continue a file for up to four turns** | Chosen for files that nobody awaits, in a long backlog. For awaited ones too, stripes over idle disks were about 2% slower in the simulator |
| Preallocate chunk files | Not built: the layout now costs about 1% at these rates |
| One stream for all parity of a holder, and a disk-tier window of half the budget | No gain: beside the flusher, each request seeks whatever its file |

`FlusherTracker` asks `cachestat` every 100 ms where each file's dirty pages start. The slots before that get a call that only waits, and that receives their errors as any write-back does. While such calls are
pending, the node writes only urgent slots, and awaited ones that are overdue. The count of unwritten bytes is now exact too: in the simulator it had been 76 to 83% of the budget when 70 to 75% were dirty.

What failed:

- The flusher counted as active until the next poll. The idle time after its end cost 0.5% in the simulator, so the last call now starts a poll.
- An awaited slot was overdue 1 s after its write. Slots that leave a full pool are older than that, so the node wrote a turn beside the flusher every second. A slot now waits as long as its age, and at least 1 s.
- The expiry program first paused once the dirty pages had exceeded the threshold for 5 s. They hover around it, so it now looks for the kernel's thread.

## What each change gains

| Lenders' rate; KiB for each seek | Real rate | Scaled rate |
|---|---|---|
| Before, with an earlier placement | 80.5%; 2,336 | 85.3%; 743 |
| One flusher in the testbed, and the placement that fills the budget | 82.4%; 2,036 | 88.9%; 1,188 |
| And the node yields and continues files | 89.8%; 3,012 | 94.3%; 2,362 |
| And old slots wait as long as their age | 94.2%; 5,271 | Not run |

In the last run, the emulated disks were up to 26 s late, which does not change the counts. Yielding and continuing were not timed apart. At the scaled rate, the last step that ran took the slowest tasks from 50.1 to 43.0 s. At the real rate three cores were the bound.

**Owners did not gain.** Their disks transfer for 91 to 92% of their busy time before and after, and at 87 to 90% of their rate when saturated. Their seeks are changes of the file, ext4's steps in a growing file, and short reads.

**A real disk gains less.** The emulated one serves its queue in order, while `mq-deadline` and a drive's cache group adjacent requests. A replay of the real-rate traces that always
takes an adjacent queued request first gives 5,204 KiB for each seek without yielding, and 6,914 KiB with all changes: 96% and 97% of the rate. No real disk was measured.

## Deleted bytes that reach the disk

The simulator counted the bytes that were submitted after their slot was freed, in MiB:

| | All written | Freed while dirty | Written after that: without; with writes before a hole; and with `read-once` |
|---|---|---|---|
| `peak`, 15 workers | 5,120 | 16 to 55 | 0; 4; 25 |
| `short-quarter-peak`, 10 workers | 21,900 | 456 to 580 | 0; 21; 6 |

That is at most 0.5%, because a deleted task's files are unlinked whole and discards wait for the backing time. Nothing was changed.

## What remains

- On 50 machines, lenders wrote at 87% for the first 80 s, and at 73 to 75% once evictions and merges had begun. No trace covers that phase. A read beside the flusher waits for its whole queue, about 220 ms at that rate, and
  each separate request costs two seeks.
- Before Linux 6.5 there is no `cachestat`, and the node writes beside the flusher as before. `FIEMAP` shows delayed allocations, and might serve.
- Puts to a holder's disk tier that are overdue still alternate with the flusher. In a later real-rate run with evictions, four owners and parity on that tier, lenders reached 89.6%: 890 of 1,974 seeks were the node's writes beside the flusher, and about 150 were reads.
- Beside a reading job, the kernel's write-back throttling cuts the node's turns short. Only direct writes escape it, and lent memory cannot use them.
- The simulator models the flusher's progress, but charges no seeks for alternating requests, metadata or ext4's layout.

## Long extents only in a long backlog

Continuing a file for up to four turns slowed three simulated tasks on nine lenders with little memory by 2%: 4.48 times the speed of local files against 4.58, as the means of six seeds.
Stopping it while any slot is awaited gave 4.53. Removing it was wrong too: a reclaim of 48 GiB beside 64 readers, which had taken 10 to 15 s in eight seeds, then took 87, 32 and 31 s
in three of them. A file is now continued only in a backlog of over 16 turns. That gives 4.53 with the later changes, and seven reclaims of 10 to 13 s and one of 32 s.

That reclaim depended on the order of earlier writes through [a bug in the choice of tails](reclaim-on-busy-disks.md#rewrites-of-empty-tails). Its test has one seed, and in about half of the others the burst is below the test's precondition. The test of
the three tasks requires 4.5, which is within the spread of the seeds.
