# A mirror on tmpfs replaces the copies on disk

## Problem

Release 0.2.1 copied [the log](../bugs/kill-after-tmpfs-removal-ends-sessions.md) and [staging](../bugs/tmpfs-removal-loses-staging.md) to the disks in the
background, for a kill that coincides with the removal of `memory.directory`. The copies made a reduced `peak`
[28% slower](cost-of-correctness-fixes.md) and doubled its seeks. They had 21 bugs of their own, and still lost the last half second,
because a synchronous write to a disk that hangs would stop the node. A tmpfs cannot hang, so a copy there can be synchronous.

## Design

`MappedFile`, which both the log and staging already used, repeats each write in a second mapping before it returns. Everything
else follows from one rule: **a mirror file is exact or absent.**

- One that cannot grow is truncated and unlinked before the write goes on. The truncation works through the descriptor, so it also
  invalidates a file that was renamed. `FileKeeper` writes it again when twice its size is free.
- A kill between the two stores leaves the mirror one store behind. Nothing has been acknowledged or freed at that point, so any mix of
  files from the two directories is a state that the node has had.
- A restore therefore skips no epochs, discards no staging and needs no disk. The reply to a close no longer waits for a copier.
- A process that runs without the mirror, such as one of 0.2.1, leaves an outdated one, whose slots may hold other sessions' bytes.
  The owner id and epoch in the log or in `paths` reveal that.

The files in `memory.directory` keep their names and formats, so the upgrade moves nothing. The code that reads the copies of 0.2.1
stays, for a start on what that release has left.

## Cost

CPU time of one thread that cycles through 128 MiB of staging, over 4 GiB, in four alternating rounds. The machine had a load of 40 on
32 cores, so the ranges are wide. Without the mirror the work is one `memcpy`.

| | Without the mirror | With it |
|---|---|---|
| Writes of 1 MiB, s per GiB | 0.055 to 0.083 | 0.128 to 0.160 |
| Writes of 64 KiB | 0.059 to 0.082 | 0.126 to 0.159 |
| Writes of 4 KiB | 0.072 to 0.118 | 0.187 to 0.239 |
| First touch of 128 MiB, in background threads, ms | 102 to 132 | 243 to 266 |
| Append to the log, last two rounds, ns | 55 and 67 | 88 and 73 |

So the mirror costs one more `memcpy`, about 0.08 of the 6.9 core-seconds that a GiB takes. The memory to set aside grows by 648 MiB. The log's
mirror has only the bytes in use, not the space that the log preallocates, which halves its bound and usually saves three quarters.

## Options

| Option | Why not |
|---|---|
| Move staging to the second tmpfs, and mirror only the log | Saves the `memcpy`, but the removal of the socket's directory would lose staged bytes, which 0.2.1 survives |
| `pwrite` instead of a second mapping | Not built. Two system calls for each record on the core executor, and writers of one segment share an inode lock |
| A mirror that overflows to a disk, as the originals do | A full `/run` and a hung disk would stop the node. Without it, a loss needs a full `/run`, a removal and a kill |
| `tmpfiles.d` instead of `RuntimeDirectory` | It would not recreate a removed `/run/spongepool` before a restart, which the node's user cannot do. systemd before 235 deletes that directory at each stop, which now costs only the mirror. The package's `tmpfiles.d` file only excludes the directories from cleaning |

### A worker with one tmpfs

The mirror is then a second directory on the same tmpfs. That covers the removal of either directory and a corrupt log. It does not cover
a program that empties the whole tmpfs while the node is down or within 250 ms of a kill. **0.2.1 survived that**, apart from its last
half second, so this was a regression, and so was a mirror without room. These options were rejected, and [the disk mirror](#the-disk-mirror) closed both:

| Option | Why not |
|---|---|
| A mapped mirror on the socket's disk | Every append then depends on that disk: a frozen file system blocks the first write to a clean page, on the core executor too, until the leases expire. Above the kernel's background threshold, staging is also written back continuously. With one write-back for each pass over 128 MiB, a GiB took 0.82 s on a fast virtual disk, and would take 7 s on a hard disk |
| The lagging copiers, for these workers only | All of their code and open bugs, in the configuration that is tested least |
| System V shared memory | No file cleaner sees it, but systemd-logind removes it too once the node is down, a container's restart drops it, and removing a node's directories would leak it |
| Hard links | They cost no memory, but do not cover a corrupt log, and would be a second mechanism with the same gap |
| A helper process that keeps the descriptors open | systemd and container runtimes end it together with the node |
| A synchronous write to a disk by another thread, with a timeout | Two thread hand-offs for each record on the core executor. After a timeout the file cannot be invalidated, because its disk hangs, so a restore must allow for a lag anyway |
| Periodic snapshots to a disk | A kill during one leaves a log and staging that do not fit each other, since slots are reused. That needs two copies and a cut that writers respect |

### The first disk mirror

It existed only while no second tmpfs had a complete mirror (b2804940 has it). `MappedFile` put a copy of each change in one queue of 32 MiB, and one thread
repeated the changes on a disk, so it always had a state that the node had had. It lagged by milliseconds: in 14 kills of a writing owner, no task lost a byte.
But a GiB took 1.80, 1.92 and 2.04 core-seconds with it and 1.66, 1.67 and 1.77 without, and all of staging was dirty page cache. So workers with two tmpfs
file systems went without it, and lost their sessions if both were emptied, which 0.2.1 survives. Benchmarks turned it off.

### The disk mirror

0.2.1 lost the last half second, so it never saved a task that was writing. Yet the copies of such tasks' chunks were [all of its cost](cost-of-correctness-fixes.md).
Every node now has one disk mirror that leaves those out. In its first version, which [later changed](#its-lag-beside-that-of-021), `DiskMirrorWriter` queued every 100 ms in which the log had changed:

1. the staged chunks of each session that has staged nothing for 300 ms, or that has at most 512 KiB without a copy;
2. the new records of the log;
3. the deletion of the copies that the log no longer names.

A copy is named by its session, file, chunk and slot, as in 0.2.1, so it is valid for any version of the log, and one restorer serves both. A pass
runs on the core executor, where no slot can change, and is skipped while the previous one is still queued. So no writer ever waits for the disk, and a write has no extra copy.
A graceful stop copies everything. A worker with one tmpfs now loses the last moments' writes as it did in 0.2.1, where the first disk mirror lost milliseconds.

The first version counted toward neither `disk.size` nor the release budget, and five regression cases of 0.2.1's copies failed. Now the log counts toward `disk.size`, copies of
chunks take only its free room, and a log without room moves beside the socket. The mirror's thread writes back each 256 KiB of the log, and all beyond 8 MiB of dirty pages.
With 512 KiB, `log-copy-exceeds-release-budget` found 596 to 1,048 KiB of uncounted dirty pages, where 1 MiB is allowed. Six runs now found 712 to 776 KiB.
If `disk.size` is full and the socket is on a tmpfs, the log can only stop or exceed the cap. It exceeds it, as in 0.2.1, until chunks are freed.

`bench peak --set nodes.owners.count=5 --set nodes.lenders.count=3 --set stores=spongepool`, in alternating runs on three cores of a loaded machine.
Seeks and bytes are more reliable there than seconds. A first run with the mirror shared its cores with tests, and took 44.2 s with 2,466 and 1,768 seeks.

| Disk mirror | Seconds | Owners' seeks | Lenders' seeks | Owners' GiB written |
|---|---|---|---|---|
| Off, before those limits | 33.7, 31.6 | 1,363, 1,526 | 847, 690 | 1.73, 1.74 |
| On | 33.3 | 1,740 | 1,130 | 1.77 |
| Off, at 9edfcb9f | 41.1, 33.9 | 1,776, 1,249 | 1,248, 1,107 | 1.78, 1.77 |
| On | 40.0, 33.5 | 1,807, 1,315 | 1,621, 1,413 | 1.79, 1.78 |

The copies of 0.2.1 nearly tripled the owners' seeks. Here lenders, which stage nothing, gain the most, so the cause is the log's write-back: about 3 seeks a second on a lender's disk.
In `removal-of-both-tmpfs-loses-data`, a task with 36 MiB in staging that has been idle for 1 s survives. With 0.2.1 it did not, because that release copied 32 MiB/s.

| Option | Why not |
|---|---|
| The first disk mirror everywhere, as dirty pages that are overwritten before they expire | Above the kernel's background threshold, which is the whole peak, they are written continuously |
| A copy only when the node stops | A kill has no stop |
| A copy only while the disk is idle | 0.2.1 saves a task that merges or computes beside another one that spills |

### Its lag beside that of 0.2.1

A task wrote, and killed its node a given time after its last acknowledged call. Both tmpfs file systems were emptied, and the task read its files from the restarted node.
Default staging, a fast virtual disk, and a machine with a load of 20 to 120 on 32 cores. The cells are the longest time in ms that lost data, and the shortest that did not.
The small writes have 96 samples each, and the others 2 to 10.

| Last writes | 0.2.1 | The version above | Now |
|---|---|---|---|
| 100 KB to a new file | 519, 309 | 79, 35 | 88, 44 |
| 10 KB to a staged chunk | 240, 35 | 101, 32 | 81, 36 |
| A closed file of 100 KB | 0, 18 | **90**, 25 | 21, 23 |
| 8 MB at once, in 9 open files | 500, 354 | 350, 450 | 400, 450 |
| 25 MB/s for 3 s, in 90 open files | 500, 550 | **702**, 1,002 | 400, 450 |
| The same beside files that are closed | 450, 500 | | 550, 450 |
| 25 MB/s for 3 s, in one file | 300, 400 | | 350, 400 |
| 36 MB at once, in 40 open files | 1,200, 1,600 | | 550, 700 |

So the first version was worse in two rows. The log is now copied every 20 ms, as in 0.2.1, between the scans of staging. And a session that goes on writing gets copies of the
chunks that have been staged for 400 ms, so that little is left when it stops. The 550 ms was one of seven kills from 500 ms on. The last row is of the commit before that rule, which does not affect it.

One case remains worse than in 0.2.1: a writer below 32 MiB/s whose destinations are slower still. 0.2.1 copied its backlog continuously, and that was the 28%.

### Who causes the seeks

Each request of the emulated disks was logged, in the reduced `peak` above. Total seeks vary too much on a loaded machine, so these are the writes below 64 KiB that needed a seek, for each disk in a run of about 35 s.
One lender in each run had about 100 more, with and without the mirror.

| Disk mirror | Owners | Lenders |
|---|---|---|
| Off | 26 to 52 | 31, 39 |
| On, two runs | 81 to 132 | 54 to 77 |
| On, without backlogs | 61 to 83 | 68, 69 |

- **The log** is written 10 to 30 times a run, whenever the flusher or the expiry passes over the dirty files. Each time takes a seek for the header, one for the tail, and often one for
  the file system's bitmap. That is about one seek a second, and does not depend on how often the node copies.
- **Copies of backlogs** were about half of the owners' additional seeks, and the first guess had missed them. A writer that waits for its disk or its turn stages nothing for 300 ms, and so counted as idle. Each owner copied 36 to 44 MiB,
  about a tenth of its spill. The files dirtied the directory and the inode tables, and the device monitor took their write-back for another job's, which lowered the disk's estimated rate.

A backlog above a sixteenth of staging is therefore not copied until it has stalled for 2 s. Beyond 8 MiB the copy is synchronous, so it could not have ended before the placement anyway.

**That did not make the full `peak` faster.** On a quiet machine, 83637fab took 31.8 and 32.0 s, with 7,183 and 6,959 seeks of the owners and 7,367 and 7,771 of the lenders.
With this change, before the rule for old chunks, one run took 32.3 s, with 6,849 and 7,753. The mean task took 22.2 to 22.4 s in all three. So these copies do not explain the
[5% that it has lost](least-slack.md), and the log's seeks are only about 1% of a disk's time. The full `peak` was not timed without the disk mirror.

| Option for the log's seeks | Why not |
|---|---|
| No disk mirror on lenders, whose chunks have parity | A logout or a cleaner can empty the tmpfs of all nodes, which 0.2.1 survives |
| Commit words between the records, instead of a header | Not built. It saves about 0.5 seeks a second, or 0.4% of a disk, and needs a second format of the log |
| The commit word in an extended attribute | Not every file system has them |

### A replaced mirror was deleted only once

A fault test left 1 MiB on a disk that had hung. The deletion of the replaced mirror and that mirror's last write both resume with the disk, so the write can add a file
that makes the deletion fail. That is inferred from the size. A disk that was out of use at that time was skipped too. Each directory is now tried until it succeeds.

### An outdated log gives no wrong bytes

A restore discards staging, and disk addresses and sequence numbers are not reused. Slots of reserved memory are, but those chunks are encrypted and authenticated. The client's
checksum of each block includes its session, file and offset.

In a one-off run, four nodes with reserved memory restored disk mirrors from before half of a task's files were replaced, beside intact staging: the owner, one lender, three lenders, and mixes of them.
Of 105 files, 64 were read correctly, 41 failed with an error, and none had a wrong byte. One outdated lender alone lost nothing.

## Tests

`DiskMirrorTest` removes both directories, and restores an outdated disk mirror. `removal-of-both-tmpfs-loses-data` does so beside a writing task. The case `removal-without-second-tmpfs-loses-data` also fills the second tmpfs and freezes the mirror's disk.

`MirrorTest` kills real nodes. `MirrorRestorerTest` and `MappedMemoryStoreTest` fill the mirror's tmpfs. The cases
`removal-of-either-tmpfs-loses-data` and `upgrade-loses-disk-copies` empty each tmpfs under a writing and a paused task, and start on the
copies of 0.2.1.

A one-off run killed an owner that was also a holder 45 times in 4 minutes, under three writing tasks. Each kill came just before or after
the removal of one tmpfs's files, and half of the starts were killed too. The log was restored 31 times, and every byte was read back.
