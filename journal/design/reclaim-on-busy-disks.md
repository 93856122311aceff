# Reclaim on busy disks

## Problem

A lender with 1.4 GiB of unwritten chunks, whose disk of 150 MiB/s had eight readers and a writer of another job, took 134, 148 and 172 s
to return them. P3 promises 120 s, and the benchmark reported no error. There were two causes:

- The kernel's write-back throttling (`block/blk-wbt.c`) shrinks the depth of buffered writes to one request while reads take over
  75 ms. The reclaim got 8 MiB/s. Only direct writes are exempt.
- The release budget used the idle rate until the node had saturated the disk. No budget helps if the job starts after the chunks arrive.

All times below are single runs on four cores of a loaded machine, so they are only indicative.

## Options

| Option | Result |
|---|---|
| Switch the throttling off | 38.8 s, but it is the host's setting and protects its readers |
| Write the dirty range again with `O_DIRECT` | Not built: the kernel first writes the dirty pages, throttled |
| Truncate, then write directly at the same offset | Not built: a kill in between loses the chunks, on all lenders at once |
| Copy the whole segment, and rename it over the old one | Not built: it reads the written part again, and does not help the owners' moves |
| A budget for the throttled rate | 375 MiB instead of 7 GB on every lender, since a job may start at any time |
| **Copy the unwritten tail to a new segment with `O_DIRECT`, and truncate** | Chosen |
| **The owners move the chunks** | Chosen for a reclaim that is late |

A chunk that has left does not free its memory: XFS, and ext4 until recently, write a dirty range before they punch it. In a scaled
run, 25 to 47 MiB stayed for 55 s after `lent_bytes` was 0. A truncation writes nothing. So both steps empty whole tails of segments,
and holes are deferred while a tail is leaving. A rewrite is logged as `CopyMoved` before the old slot is freed.

Both steps start from the reclaim's progress, and not from the rate estimate, which was one of the causes. Write-back goes on from the
oldest chunks, and the steps start with the newest. The direct writes bypass the device's turns, because one throttled turn takes 8 s.

## What each change gains

One lender of `reclaim-on-busy-disks`, with 1.3 to 1.5 GiB:

| Variant | Reclaim, s | Disk time that the other job lost, s |
|---|---|---|
| Before | 134.5 | 20.8 |
| Truncation and write-back calls of 8 MiB, without either step | 150.3 | 24.8 |
| Only the owners' moves | 36.0 | 5.5 |
| Both steps | 23.3, 21.4 | 12.8, 10.8 |

Both lenders at once, and the other jobs start after the chunks have arrived:

| Variant | Reclaim, s |
|---|---|
| Both steps | 30.9, 36.7 |
| And huge pages, one long write at a time | 26.6; 32.4 on XFS |
| The same with 3 GiB on each lender | 44.6 |
| Only direct writes, as the owner has no room; the emulated disks were 12 to 14 s late | 50.2; 31.5 with huge pages and one write at a time |

The scaled variant, whose other job is not scaled, fell from 164.6 s to 16.0 and 18.5 s. It still misses its scaled deadline of 12 s:
one round of eight readers takes 0.6 s there. A later block trace of a reclaim of 13 MiB, which took 11.7 s, showed the direct writes done after 8 s, and the rest waiting for 4 MiB
that the expiry had already submitted. Those go at one request of 128 KiB in each round, and a truncation cannot take them back. Starting the node's own calls at 256 KiB and doubling them
gave 12.8 s for 28 MiB, but slowed the first write-backs on every busy disk, so it was not kept. Without it, a last run took 19.1 s for 27 MiB.

Wrong guess: that 64 MiB of direct writes in flight get 60% of the disk. They got 22 MiB/s. A request has at most 128 fragments, so
small pages halve it, and two writers alternate in a full queue. One file, eight readers, 6 s each:

| Writers, and MiB in a call | Small pages, MiB/s | Huge pages, MiB/s |
|---|---|---|
| 1 of 32 | 43 | 69 |
| 2 of 32 | 33 | 56 |
| 4 of 16 | | 50 |

In the benchmark, where the task's reads and the writer job also queue, a call gets 29 to 55 MiB/s.

In the simulator (`BusyDiskReclaimTest`), four lenders with 5.3 GiB unwritten each, and four owners:

| Disks | Reclaim, s | Moved by the owners, GiB |
|---|---|---|
| Idle | 33.8 | 0 |
| 8 readers on all lenders; on the owners too | 28.0; 48.2 | 12.1; 6.9 |
| 24 readers on all lenders | 38.9 | 17.9 |
| 64 readers on one lender | 13.5 | 5.2 |
| One lender's disk is 20 times slower | 13.9 | 5.1 |

## What failed

- Calls of at most 8 MiB on any busy disk halved the node's share of a disk that does not throttle. They now last at most 2 s at the
  measured rate. The first call still uses the idle rate, and takes a minute beside 64 readers, so the timeout for a hung disk is four
  times as long while a busy device completes writes.
- After a restart all slots are unconfirmed, and the rewrite began with those that were already on disk: 137 s. With only the cached ones, 24 s.
- The owners skipped the tails that the lender was rewriting, so the last 92 MiB took 25 s beside 64 readers.

## Rewrites of empty tails

Beside 64 readers, a reclaim took 10 to 14 s in nine of twelve seeds, and 19, 32 and 35 s in the others. A trace showed the last 28 MiB waiting for throttled write-back,
while no owner was asked to move them. The owners had emptied the tails that were being rewritten, but those still counted against the excess until their direct
writes had left the device. So the excess seemed covered. Such tails no longer count, and the three seeds take 13, 15 and 13 s.
The run of 87 s in [another variant](disk-rate.md) was not repeated; it fits a last tail behind the first write-back, which takes a minute there.

## The rate estimate

The budget counts half of the idle rate from the start of another job until the next sample. In the simulator on 50 workers, `peak`
(31.56 s) and `herd` (8.34 s) are unchanged, and `busy-peak` takes 46.70 s instead of 46.33 s.

In `all-spill-and-lend`, the estimate fell from 15 to 1.4 MiB/s. A log of the samples showed a device that wrote 10 MiB/s, of which as little as
0.1 MiB/s were the store's. The rest were presumably the disk copies of staging: without them, the lowest estimate was 9.6 MiB/s. The largest task did
not gain (31.2 s before, 33.6 s after). Any burst of another writer has that effect, so the idle estimate now returns when the contention ends.

## What remains

If no owner can take a chunk, a full budget of 7 GB needs 60 MiB/s to meet the deadline, and the emulated disk gives 29 to 55 beside eight
readers. It has one FIFO queue. A real disk, whose scheduler groups sequential writes, was not measured. A budget of 25 s instead of 47 s would
close that gap, and halve the burst that a large lender takes.

The node's own chunks are not rewritten. Like local files, they wait for write-back.
