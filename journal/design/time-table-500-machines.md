# Where the time goes: the peak on 500 machines

**Question.** Where does the time of the main job go with 500 workers and 300 tasks, at real durations? Earlier peaks lasted 35 s with
a hundredth of the bytes. One machine holds neither the terabytes nor the links.

**Answer.** Commit cac0a257 took 759 s, because merges waited for disks. After their redesign, the [second run](#second-run-after-the-redesign-of-merges) takes **362 s**.

## Method

Commit cac0a257, the scenario `quarter-peak`, one run of each column. Each worker is a virtual machine: 200 lenders with 4 cores and
300 owners with 3 (4 in the runs on 50). Bytes and byte rates are a quarter of production, because a machine had at most 16 GiB: links of
2.5 Gbit/s, one disk of 37.5 MiB/s that seeks, tasks of 7.5 to 20 GB, and 4.1 TB in all. Times and the counts of files and chunks are unscaled.
A script sampled every host every 2 s.

- Local files took **1,148 s** for one task of the slowest three's size, on another machine. The short column uses a quarter of that.
- The limit is **about 190 s**, from a linear program over task order and write-back. It assumes no eviction and no CPU cost. Two simpler
  bounds: the largest task's link needs 136 s, and writing every byte to a disk once takes 222 s.
- **About four fifths of the machines evict page cache that has been idle for 60 s** (DAMON's proactive reclaim; the share is judged by their disk reads). Other jobs' I/O does the
  same on a busy worker. The hosts also withheld 0.3 cores of the median machine, and 2 of the worst.

## The table

| | 500 workers | 50 workers | 50, a quarter of the sizes and times |
|---|---|---|---|
| Slowest 1%, s; speedup | **759; 1.5** | 669; 1.7 | 109; 2.6 |
| Times the limit | 4.0 | 3.5 | 2.3 |
| Mean task, s | 578 | 507 | 69 |
| End of writing: half, 90%, last, s | 239, 345, 384 | 195, 330, 364 | 51, 82, 102 |
| End of the task: half, 90%, last, s | 644, 726, 780 | 592, 667, 681 | 73, 99, 135 |
| Length of the merge: median, 90%, longest, s | **384**, 436, 492 | 339, 393, 408 | 18, 23, 30 |
| Calls: median, slowest 1%, longest | 11 µs, 24 ms, 8.8 s | 11 µs, 18 ms, 6.9 s | 11 µs, 3.5 ms, 2.0 s |
| Disk bytes for each spilled byte: written, read | 1.06, **0.58** | 1.06, 0.55 | 1.13, 0.10 |
| Errors; mismatches | 0; 0 | 0; 0 | 0; 0 |

Up to the 90% mark, on 500 workers:

| Machines | Cores in use, of that the node | Link: out, in | Disk busy | Of the disk's rate: writing, reading |
|---|---|---|---|---|
| Owners | 0.5, 0.3 | 5%, 5% | 62% | 29%, 13% |
| Lenders | 0.8, 0.4 | 7%, 7% | 88% | 33%, 21% |

The tasks' time until then, by the owner's resource that was over 80% busy in each sample:

| State | Share |
|---|---|
| Merging, with no local resource busy: waiting for other machines | **44%** |
| Writing, own disk busy | 36% |
| Merging, own disk busy | 18% |
| Link or cores full | 2% |

## Why the last ones were last

The tail is short, 54 s. Nearly all tasks were late for one reason: they waited for disks that seek.

- From 430 s to 650 s, 157 of the 200 lenders had their disks over 90% busy, while they read under half of their rate. Over the run, lenders
  read about 200 KiB for each seek, which is less than a chunk. The 33 lenders with idle disks could not help.
- By 200 s, 131 tasks had finished writing. **By 400 s only 28 had ended.** The order of tasks relies on early tasks freeing their memory.
  Once merges are slow, pages age, more are evicted, and merges get slower still.
- At 324 s the pool was 93% full, and 54% of it held clean copies, most for tasks that read them minutes later.
- The eight last tasks were among the largest. Each had placed 22% of its bytes in "local memory" of 1.5 GiB, and read 5 GiB back from its own disk.
- A node reports evicted chunks as `held_disk_bytes`, but the tiers of first placement say 64% memory and no remote disk.
- The median task gained about 1.3x, if the time of local files is taken as proportional to size.

With short-lived pages (the last column), the disks' writes are the bound: they were 79 to 89% busy at 56 to 66% of their rate.
The last task there ran on a machine that lost 1.1 cores.

## On one machine

`bench peak` shows the same if 80% of its workers evict 60% of their clean pages after 6 s. Seconds of the slowest tasks on 32 cores; local files take 111:

| | 0.2.0 | 0.2.1 |
|---|---|---|
| No eviction, six runs each, alternately | 35.1 to 36.9 | 44.6 to 46.0 |
| Eviction | 42.7 | 56.9; 60.6 on another machine |
| Eviction, while the host withheld 900 to 2,300 core-seconds | 75.1, 90.1 | 92.2, 101.2 |

So anything that slows the first tasks, such as busy cores, is amplified. Fifty workers predicted 500 within 14%, at a twelfth of the cost.

## Second run: after the redesign of merges

**Questions.**

1. Does b2804940 hold its [299 to 312 s on 50 machines](time-table-50-machines.md) on 500, where the target is 380 s and then 290 s?
2. Which costs exist only at 500: stale or partial views of the lenders, uneven lenders, more holders for each merge, and the slowest of 300 machines?

Fifty machines cannot answer them, since each owner there knows every lender.

**Answer.** 362 s, which is 2.03 times the limit. Up to the 90% mark, 500 machines are as fast as 50. The difference is a tail of three tasks on slow machines.

One run with `spongepool bench --hosts`. All machines have 4 cores; the first run's owners had 3. Their traffic passes through a tunnel that uses those cores, and the
processors may differ by a factor of 2. The hosts withheld 0.25 cores of the median machine, 0.8 of the worst tenth, and 1.85 of the worst. On 400 machines, page cache is evicted after
60 s of idleness. On 129, the kernel started writeback before the testbed's limit. A first packet to a peer took 25 ms, and 0.2% of them were lost. No task had an error or a mismatch.

The benchmark's [limit](benchmark-limit.md) is 178 s: the best order of tasks and writeback for 3.8 TiB, with 2.8 TiB of memory, 429 GiB of it dirty, and disks of 17.4 GiB/s.
The largest tasks alone need 116 s. The first run's 190 s came from an earlier model. Local files were timed again with the current testbed, on three other machines with one of the three largest tasks each:
1,115, 1,196 and 1,203 s, a mean of **1,172 s**. So the speedup is **3.2**.

| | cac0a257 | b2804940 | 5989c58a on 50, two runs |
|---|---|---|---|
| Slowest 1%, s | 759 | **362** | 312; 299 |
| Times the limit of 178 s | 4.3 | 2.03 | 1.75; 1.68 |
| Mean task, s | 578 | 205 | 214; 210 |
| End of writing: half, 90%, last, s | 239, 345, 384 | 162, 234, 283 | 153, 234, 250; 153, 232, 240 |
| End of the task: half, 90%, last, s | 644, 726, 780 | 207, 298, **383** | 199, 302, 333; 207, 296, 303 |
| Length of the merge: half, 90%, longest, s | 384, 436, 492 | 46, 67, 119 | 50, 74, 83; 49, 74, 80 |
| Calls: median, slowest 1%, longest | 11 µs, 24 ms, 8.8 s | 10 µs, 15 ms, 2.2 s | 10 µs, 14 ms, 2.2 s in the first |
| Disk bytes for each spilled byte: written, read | 1.06, 0.58 | 1.02, 0.05 | 1.03, 0.10; 1.03, 0.08 |

Until 90% of the tasks had ended, at 298 s:

| Workers | Cores: node, tasks | Host: busy, stolen cores | Link: out, in | Disk busy | Disk rate: write, read |
| --- | --- | --- | --- | --- | --- |
| 200 lenders | 0.60, 0 | 32%, 0.37 | 17%, 19% | 92% | 83%, 2% |
| 300 owners | 0.50, 0.05 | 28%, 0.33 | 16%, 15% | 77% | 65%, 4% |

| Tasks' time | Share |
| --- | --- |
| writing, own disk busy | 70% |
| reading, own link busy | 15% |
| writing, own link busy | 5% |
| reading, no local resource busy | 3% |
| reading, own disk busy | 2% |
| reading, host's cores busy | 2% |
| computing | 1% |
| writing, host's cores busy | 1% |
| writing, no local resource busy | 1% |

| Blocked time, by the nodes' account | Share |
| --- | --- |
| turn | 41% |
| local link | 20% |
| local disk | 20% |
| node cpu | 15% |
| holder link | 3% |

The whole run:

| Seconds | Tasks: writing, reading | MiB/s: append, read | GiB: lent, copies, unwritten, on disk | Disks of lenders: busy, write, read | Disks of owners: busy, write, read | Main waits |
| --- | --- | --- | --- | --- | --- | --- |
| 38.3 | 296, 4 | 23655, 45.9 | 532, 0.03, 321, 0.46 | 95%, 90%, 0% | 98%, 86%, 0% | turn 52%, local disk 23% |
| 76.6 | 264, 25 | 16816, 4393 | 1053, 327, 306, 46.0 | 100%, 93%, 0% | 98%, 91%, 0% | turn 58%, local disk 21% |
| 115 | 218, 37 | 16910, 8369 | 1427, 599, 302, 79.6 | 100%, 91%, 1% | 97%, 87%, 2% | turn 45%, local disk 26% |
| 153 | 162, 54 | 14951, 13630 | 1606, 717, 291, 127 | 100%, 88%, 0% | 89%, 78%, 3% | turn 47%, local link 18% |
| 191 | 119, 50 | 15204, 15054 | 1675, 741, 304, 167 | 100%, 93%, 0% | 86%, 74%, 4% | turn 33%, local link 27% |
| 230 | 45, 83 | 13339, 14060 | 1691, 753, 274, 242 | 100%, 95%, 0% | 83%, 71%, 4% | local link 37%, node cpu 28% |
| 268 | 2, 99 | 1876, 27291 | 1344, 645, 30.7, 310 | 99%, 89%, 2% | 40%, 17%, 16% | local link 47%, node cpu 35% |
| 306 | 0, 19 | 61.6, 15781 | 282, 138, 0.10, 43.7 | 27%, 11%, 9% | 8%, 1%, 5% | local link 52%, node cpu 38% |
| 345 | 0, 3 | 0, 1494 | 40.6, 20.0, 0, 5.05 | 0%, 0%, 0% | 0%, 0%, 0% | node cpu 62%, local link 35% |
| 383 | 0, 0 | 0, 290 | 1.67, 0.77, 0, 0.11 | 0%, 0%, 0% | 0%, 0%, 0% | node cpu 71%, local link 27% |

| Disks | For each spilled byte: written, read | KiB for each seek: least, median, most | Busy seconds: least, median, most |
| --- | --- | --- | --- |
| 200 of lenders | 0.47, 0.01 | 1640, 3601, 5227 | 235, 276, 285 |
| 300 of owners | 0.55, 0.04 | 1736, 3079, 4187 | 163, 235, 278 |

### Why the last ones were last

**They ran on slower machines.** The tail is 85 s, and its last 50 s are three tasks, none of which is among the largest fifth.

| Last tasks | Size | Written, ended at | Of the median: size, rate | Stolen cores | Mostly | Main waits |
| --- | --- | --- | --- | --- | --- | --- |
| reducer-294 on worker 494 | 18.4 GiB | 263, 332 | 144%, 89% | 0.54 | writing, own disk busy | turn 43%, node cpu 20% |
| reducer-270 on worker 470 | 17.5 GiB | 274, 333 | 137%, 84% | 0.64 | writing, own disk busy | turn 49%, local link 21% |
| reducer-164 on worker 364 | 13.4 GiB | 238, 357 | 105%, 60% | 1.73 | writing, own disk busy | node cpu 37%, turn 32% |
| reducer-235 on worker 435 | 16.1 GiB | 248, 361 | 126%, 71% | 1.82 | writing, own disk busy | node cpu 34%, turn 33% |
| reducer-228 on worker 428 | 15.9 GiB | 283, 383 | 124%, 66% | 1.48 | writing, own disk busy | turn 38%, node cpu 38% |

| Cores withheld during the merge | Under 0.25 | To 0.5 | To 1 | To 1.5 | More |
|---|---|---|---|---|---|
| Tasks | 190 | 52 | 39 | 12 | 7 |
| Median merge, MiB/s; the link has 298 | 296 | 282 | 259 | 225 | 146 |

The three merged at 115 to 163 MiB/s. Even without a wait for their turn, the last of them wrote at only 60 to 100 MiB/s. Yet each waited about two minutes for its turn, because the
order of tasks knows their sizes and not their machines' speed. With 300 owners, the slowest 1% always includes such machines, so 50 no longer predict 500.

### What stands in the way

[A later entry](peak-ceiling.md) divides the remaining gap, and lists the last attempts.

| Cost | Seconds | Measurement |
|---|---|---|
| Nearly every byte is written to a disk | 234 | Until 230 s, the disks of lenders, writing owners and finished owners are 93 to 100% busy, at 82 to 95% of their rate. Lenders keep 88 to 90% of their limit of unwritten bytes. |
| Of that, idle disks of merging owners | About 9 | From 120 to 230 s, some 50 owners merge at any time. Their disks are 30 to 50% busy while other tasks wait for their turn. No other disk is idle then. |
| The last merges overlap no writing | 64 | Most of the 120 largest tasks end their writes between 205 and 247 s, and then need about 60 s of their links. The smallest need 25 s. |
| Slow machines | 85 | Above. A merge costs its owner 2.9 core-seconds for each GiB in the node, 2.0 in the tunnel and 0.6 in the task. |

These were suspected, and cost little:

- **Uneven lenders.** Four fifths admitted 9.7 to 10.3 GiB. At 200 s, the same share had lent 65 to 77% of their limits. The pool never passed 70%.
- **More holders.** An owner uses up to 192, and opens about 260 connections. Holders' links are 3% of the blocked time, and their disks under 0.5%.
- **Rebuilds and hedges.** The median owner rebuilt 0.2% of its bytes, against 0.8% on 50 machines, and hedged 0.8% of its puts. The three lenders that were most often reported as slow had each lost over 1.6 cores.
- **Eviction.** Nodes on the evicting machines moved their chunks to `MADV_FREE` memory, of which the kernels took none. Their owners read 530 MiB from disk, and the other owners 410 MiB.
