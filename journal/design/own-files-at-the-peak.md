# Tasks' own files at the peak

**Problem.** On 50 machines, an owner's limit on unwritten bytes stayed at 180 of 300 MiB, even after its task had ended. An
[earlier change](least-slack.md#what-each-change-gains) had not helped. The simulator's peaks write no own files, so it showed nothing.

**Decision.** The node writes tasks' files back without a cache flush. A spill that announces over 16 dirty limits keeps its advance grant.

## The causes

One owner of `quarter-peak` logged each sample of its `DeviceMonitor`.

1. **The node took its own syncs for another job's.** It calls `fdatasync` on each task file after 28 s, to learn of write errors. That gave up to 9.5 cache flushes a second,
   and from 5 on, it assumes that another job syncs. It then paced its writes for a moment, at 20 instead of 36 MiB/s, and left a part of the dirty limit to that job for 280 s. That is
   the whole peak. The part is what the disk writes in 4 s, which fits the missing 120 MiB.
2. **The task filled the whole dirty limit with own files**, 298 MiB, in its first second. The kernel's flusher wrote them for 14 s, in turns with the node, at about 80% of the disk's
   rate instead of 95%. The estimate of that rate fell from 34 to 12 MiB/s, and for 35 s the node had a quarter of its limit.

Wrong guesses: the rate probe, and ext4's lazy initialization of inode tables.

## Options

| Option | Verdict |
|---|---|
| Subtract the node's syncs from the flushes | A call causes from none to several, depending on the file system |
| One sync a second | A thousand files would delay the report of an error by 17 minutes |
| **`sync_file_range`, where a test write has shown that it works** | Chosen. Chunk files rely on the same call. On overlayfs and ZFS, `fdatasync` and the false alarm remain |
| Count the flusher's writes of task files toward the rate | Not built. Each device would be credited with all task files, and too high a rate endangers a reclaim's deadline |
| No own files at all for a large announced spill | Not built. A small spill with a wrong announcement would lose the short circuit |
| **Only the advance grant above 16 dirty limits** | Chosen, unless the disks are faster than the link or the node is alone. Own files would take under 7% of such a spill |

A spill without an announcement still meets the second cause.

## What each change gains

Real processes on five cores of a loaded machine: two owners with 768 MiB of headroom and tasks of 2,300 MiB, four lenders, links of 1.5 Gbit/s, and eviction after 15 s. The first two rows alternated.

| | Slowest task, s | Owners' seeks | Owners' lowest estimate, MiB/s | Owners that assumed another writer |
|---|---|---|---|---|
| Before | 49.1, 46.6 | 1,592, 1,592 | 19 to 20 | 4 of 4 |
| Only the advance grant | 46.4, 45.2 | 1,151, 1,425 | 23 to 28 | 1 of 4 |
| Only `sync_file_range`: both changes, without announcements | 46.4 | | | 0 of 2 |

**No gain in time was measured for `sync_file_range` by itself.** On 500 machines the restored limit would be about 24 GiB, or 1.4 s of the disks' time. A spill of 280 MiB after one with
16 old runs took 0.3 to 0.4 s with and without it, in three runs each. That was meant to show the gain, and did not.

## Both changes, on an idle machine

`quarter-peak` with two owners, tasks of 5.6 and 6 GB, three lenders of 3 GB, and eviction after 30 s on all workers. Two alternating pairs of runs on 32 cores, with the images on tmpfs. The limit is 49.2 s.

| | 6500bdfc | With both |
|---|---|---|
| Spill time, s | 84.7, 85.5 | **80.3, 81.0** |
| Owners' seeks | 2,979, 3,195 | 1,793, 1,850 |
| Lenders' seeks | 1,862, 1,711 | 1,515, 2,042 |
| Written for each byte | 1.24, 1.27 | 1.22, 1.21 |
| Longest call, ms | 397, 1,106 | 301, 487 |

That is 5%, or 4.4 s. The cost was a fixed one for each task, so the longer tasks of the full `quarter-peak` should gain about 1 to 2%. That was not measured, and neither was `peak`.
