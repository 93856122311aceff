# Where the time goes: the peak on 50 machines, after the redesign of merges

**Questions.**

1. Where does the time of `quarter-peak-50` go at real durations, now that staging has no copies on disk and merges are planned by when
   each byte is read? Commit cac0a257 took [669 s](time-table-500-machines.md) there, and the limit is 178 s.
2. What do those machines' kernels evict, and at which age? The simulator and the testbed have to model it.

One machine cannot answer them: it has neither 400 GB of memory and disks nor 50 links, and its scaled runs last a tenth as long as a page's
idle time. Fifty workers predicted 500 within 14%.

**Answer.** 509 s in a first run, and **350 s** in a [second](#second-run-prefetch-of-two-seconds), which is 1.97 times the limit. What remains is the time for which the disks write.
Release 0.3.0 takes [326 s](#ninth-run-release-030).
Commit 5989c58a takes **299 to 312 s** in the [sixth run](#sixth-run-the-current-product-against-the-control).

## Method

`quarter-peak-50` with `spongepool bench --hosts`, one run of commit efadfb7d. Each worker is a virtual machine with 4 cores, 16 GiB and a link
that is limited to 2.5 Gbit/s. Its traffic passes through a tunnel that uses those cores, the round trip is at least 2 ms, and the processors differ by up to a
factor of 2. The hosts withheld 0.1 to 1.9 cores of each machine. Local files took 1,148 s in the earlier measurement, and were not run again.
Tasks now have the 8 MiB of client buffers of a default container; they had 64 MiB before. No task had an error or a mismatch.

| | cac0a257 | efadfb7d |
|---|---|---|
| Slowest 1%, s; speedup | 669; 1.7 | **509; 2.3** |
| Times the limit of 178 s | 3.8 | 2.9 |
| Mean task, s | 507 | 352 |
| End of writing: half, 90%, last, s | 195, 330, 364 | 215, 311, 321 |
| End of the task: half, 90%, last, s | 592, 667, 681 | 391, 494, 546 |
| Length of the merge: half, 90%, longest, s | 339, 393, 408 | 168, 183, 225 |
| Disk bytes for each spilled byte: written, read | 1.06, 0.55 | 1.06, 0.14 |

## The benchmark's report

The slowest 1% of the tasks spilled for 509 s, and the mean task for 352 s. The limit is 178 s; the run took 2.86 times that.

| Lower bound | Seconds | How it is counted |
|---|---|---|
| own worker | 113 | What the worker's memory does not hold crosses its link or its disks, for the write and each scan |
| cluster | 178 | The best order of tasks and writeback for 384.2 GiB, with 286.3 GiB of memory, 42.9 GiB of it dirty, and disks of 1.7 GiB/s |

| Seconds | Half | 90% | Last |
|---|---|---|---|
| end of writing | 215 | 311 | 321 |
| end of task | 391 | 494 | 546 |
| length of reading | 168 | 183 | 225 |

Calls: median 0.02 ms, slowest 1% from 26.1 ms, longest 4686 ms.

Until 90% of the tasks had ended, at 494 s:

| Workers | Cores: node, tasks | Host: busy, stolen cores | Link: out, in | Disk busy | Disk rate: write, read |
|---|---|---|---|---|---|
| 20 lenders | 0.59, 0 | 27%, 0.76 | 11%, 12% | 71% | 48%, 7% |
| 30 owners | 0.42, 0.04 | 21%, 0.51 | 9%, 9% | 54% | 43%, 5% |

| Tasks' time | Share |
|---|---|
| writing, own disk busy | 55% |
| reading, no local resource busy | 37% |
| reading, own disk busy | 3% |
| reading, host's cores busy | 2% |
| writing, no local resource busy | 1% |
| writing, host's cores busy | 1% |
| computing | 1% |

| Blocked time, by the nodes' account | Share |
|---|---|
| turn | 36% |
| local link | 28% |
| local disk | 11% |
| holder disk | 10% |
| holder link | 8% |
| node cpu | 7% |

The whole run:

| Seconds | Tasks: writing, reading | MiB/s: append, read | GiB: lent, copies, unwritten, on disk | Disks of lenders: busy, write, read | Disks of owners: busy, write, read | Main waits |
|---|---|---|---|---|---|---|
| 54.6 | 28, 2 | 1716, 31.7 | 49.4, 12.0, 23.5, 2.91 | 93%, 73%, 1% | 96%, 86%, 0% | turn 71%, local link 11% |
| 109 | 24, 4 | 1523, 327 | 115, 58.4, 22.9, 8.01 | 95%, 75%, 3% | 95%, 87%, 1% | turn 64%, local disk 14% |
| 164 | 19, 8 | 1251, 623 | 163, 89.3, 18.5, 17.8 | 95%, 70%, 5% | 87%, 77%, 3% | turn 57%, local link 19% |
| 218 | 13, 10 | 1153, 574 | 187, 111, 17.1, 26.1 | 96%, 72%, 3% | 74%, 65%, 4% | turn 39%, local link 19% |
| 273 | 8, 14 | 966, 454 | 214, 127, 16.4, 41.8 | 94%, 66%, 5% | 64%, 52%, 6% | holder disk 26%, local link 26% |
| 328 | 0, 20 | 603, 1080 | 203, 113, 10.3, 53.6 | 96%, 66%, 9% | 38%, 22%, 10% | local link 37%, holder disk 35% |
| 382 | 0, 17 | 0, 1823 | 193, 109, 0, 38.5 | 71%, 12%, 36% | 15%, 0%, 10% | local link 56%, holder link 29% |
| 437 | 0, 9 | 0, 1245 | 135, 77.4, 0, 15.9 | 3%, 0%, 1% | 12%, 0%, 10% | local link 69%, holder link 22% |
| 491 | 0, 4 | 0, 719 | 63.4, 36.3, 0, 5.58 | 1%, 0%, 0% | 2%, 0%, 1% | local link 79%, holder link 15% |
| 546 | 0, 0 | 0, 165 | 0.67, 0.40, 0, 0.03 | 0%, 0%, 0% | 1%, 0%, 0% | local link 81%, holder link 13% |

| Disks | For each spilled byte: written, read | KiB for each seek: least, median, most | Busy seconds: least, median, most |
|---|---|---|---|
| 20 of lenders | 0.45, 0.07 | 831, 1057, 1366 | 324, 351, 370 |
| 30 of owners | 0.61, 0.07 | 1305, 2963, 3840 | 186, 273, 340 |

| Bytes were read from | Share |
|---|---|
| remote memory | 89% |
| local memory | 8% |
| local disk | 2% |
| remote disk | 1% |

The nodes' counters, for each spilled byte: admitted 0.53, appended 1.00, clean_copy_read 0.44, evicted 0.14, fetched 0.92, peer_payload_socket 1.88, peer_received 1.89, peer_sent 1.89, placed_local_disk 0.41, placed_local_memory 0.12, placed_remote_disk 0.03, placed_remote_memory 0.44, read 0.98, short_circuit 0.02, tier_read_local_disk 0.02, tier_read_local_memory 0.08, tier_read_remote_disk 0.01, tier_read_remote_memory 0.89.

| Last tasks | Size | Written, ended at | Of the median: size, rate | Stolen cores | Mostly | Main waits |
|---|---|---|---|---|---|---|
| reducer-26 on worker 46 | 17.4 GiB | 311, 486 | 138%, 102% | 0.77 | writing, own disk busy | turn 40%, local link 31% |
| reducer-25 on worker 45 | 17 GiB | 313, 494 | 135%, 98% | 1.03 | writing, own disk busy | turn 42%, local link 33% |
| reducer-29 on worker 49 | 18.6 GiB | 314, 496 | 148%, 107% | 0.24 | writing, own disk busy | turn 43%, local link 30% |
| reducer-27 on worker 47 | 17.8 GiB | 308, 497 | 141%, 102% | 0.39 | writing, own disk busy | turn 44%, local link 30% |
| reducer-28 on worker 48 | 18.2 GiB | 321, 546 | 145%, 96% | 1.02 | writing, own disk busy | turn 40%, local link 33% |

## What stands in the way

**Writing takes 321 s, and the disks are its bound.** Lenders' disks are 95% busy, but write at 66 to 75% of their rate. An owner's disk is idle from the
start of its task's merge until the task ends, so the owners' disks fall from 95% to 64% busy while eight tasks still write. Every byte is written,
and at most 23.5 GiB are unwritten, where the limit assumes 43 GiB.

**Merges reach 100 to 130 MiB/s of the link's 298, even when all disks are idle**, as they are after 382 s. The owners then use 1.3 of 4 cores, and the rate is the
same for 75 and for 200 runs. While lenders' disks are busy, merges fall to 65 to 95 MiB/s: only 1% of the bytes come from a lender's disk, yet merges wait for those disks for 20 to 60% of their time.

The likely cause of the first figure is the withheld cores. A merge needs all holders in turn, and its read buffer covers a pause of at most 95 ms. To check that, nine
lenders on one machine were stopped at random for 15% of the time, under one merge of 1,500 MiB in 150 runs, which is now the scenario `stalled-lenders`. One run each, on three cores of a loaded machine:

| Merge, s | Scenario's buffers | `read-buffer.size` of 128 MiB | `client-memory` of 64 MiB |
|---|---|---|---|
| No pauses | 6.1 | | |
| Pauses of 20 ms on average | 8.6 | 6.0 | |
| Pauses of 50 ms | 9.2 | 6.8 | 7.5 |

The nodes charged those waits to the local link, as on the 50 machines. There, no machine received more than 189 MiB/s in any 4 s, so the tunnel was another suspect.

**The last task** was the second largest, and its host withheld a core. It ended 49 s after the others.

## What the kernels evict

Every 10 s, a probe on each machine wrote 4 MiB of clean page cache and 4 MiB of `MADV_FREE` memory, and then only called `mincore` on them. All machines run DAMON on physical
addresses, with the action `pageout`, a quota of 128 MiB/s, and filters that admit only unmapped page cache. On 35 machines a region is idle after 60 s, and on 15 after 600 s.

| Resident at an age of | 30 s | 60 s | 90 s | 120 s | 180 s | 240 s | 300 s |
|---|---|---|---|---|---|---|---|
| Page cache on the 35 | 98% | 94% | 82% | 73% | 60% | 50% | 44% |
| Page cache on the 15 | 100% | 100% | 100% | 100% | 100% | 100% | 100% |
| `MADV_FREE` memory on all | 100% | 100% | 100% | 100% | 100% | 100% | 100% |

- The age is that of a region of physical memory, not of a page, so a few pages go within seconds and many stay for minutes. Both guesses were wrong: a fixed 60 s, and a uniform lifetime of up to 100 s.
- The median missing range was 256 KiB, the size of the probe's writes, and a tenth were 2 MiB or more.
- On 42 machines DAMON does not watch the first 4 GiB of addresses. The probe's pages may be placed differently from a pool's.
- In a scaled scenario, this curve is about `eviction.age = 5s..25s`, `eviction.block-fraction = 0.55` and `eviction.worker-fraction = 0.7`. `evicted-peak` is harsher.

## What limits a merge from remote memory

**Question.** Is the merge's rate of 130 MiB/s that of the machines' receive path, of the node's read buffer, or of the client's buffers? Ten such machines
separate them: nine send raw TCP to one, and then hold one task's runs under each setting.

Commit 93ca9fd1; 3 GiB in about 150 runs, no emulated disks, one run each. Raw TCP from nine senders gave 288 to 298 MiB/s, the link's rate.

| Read buffer; client's buffers | Merge, MiB/s | Cores withheld: from the owner; from the worst lender |
|---|---|---|
| 32 MiB; 8 MiB, as in the scenario | **260** | 0.9; 1.1 |
| 128 MiB; 8 MiB | 215 | 1.7; 0.6 |
| 512 MiB; 8 MiB | 222 | 1.5; 1.3 |
| 32 MiB; 64 MiB | 235 | 1.3; 0.3 |

So the tunnel is not the bound. But the slow merge did not recur, and the rates follow the owner's withheld cores, not the buffers. The test therefore neither confirms nor
refutes the buffer as the cause. On 50 machines, a merge had twice as many holders, two of which lost 2.4 cores or more; half of its bytes were clean copies, and other tasks ran.

## Second run: prefetch of two seconds

Commit 0105eeab, which prefetches a wide merge's chunks 2 s ahead into `MADV_FREE` memory; the same scenario and method, one run on 50 other machines. No task had an error or a mismatch.
**These machines were quieter**: their hosts withheld 0.25 cores on average, against 0.5 to 0.8 in the first run. So the gain is not that of the prefetch alone. More of them
evicted page cache, 42 of 50, with the same survival curve.

| | cac0a257 | efadfb7d | 0105eeab |
|---|---|---|---|
| Slowest 1%, s; speedup | 669; 1.7 | 509; 2.3 | **350; 3.3** |
| Times the limit of 178 s | 3.8 | 2.9 | 1.97 |
| Mean task, s | 507 | 352 | 234 |
| End of writing: half, 90%, last, s | 195, 330, 364 | 215, 311, 321 | 187, 274, 285 |
| End of the task: half, 90%, last, s | 592, 667, 681 | 391, 494, 546 | 247, 345, 361 |
| Length of the merge: half, 90%, longest, s | 339, 393, 408 | 168, 183, 225 | 57, 72, 77 |
| Calls: median, slowest 1%, longest | 11 µs, 18 ms, 6.9 s | 20 µs, 26 ms, 4.7 s | 20 µs, 17 ms, 2.0 s |
| Disk bytes for each spilled byte: written, read | 1.06, 0.55 | 1.06, 0.14 | 1.06, 0.06 |

Until 90% of the tasks had ended, at 345 s:

| Workers | Cores: node, tasks | Host: busy, stolen cores | Link: out, in | Disk busy | Disk rate: write, read |
|---|---|---|---|---|---|
| 20 lenders | 0.58, 0 | 30%, 0.24 | 15%, 16% | 85% | 66%, 2% |
| 30 owners | 0.58, 0.06 | 29%, 0.25 | 14%, 13% | 77% | 64%, 5% |

| Tasks' time | Share |
|---|---|
| writing, own disk busy | 70% |
| reading, own link busy | 9% |
| reading, no local resource busy | 7% |
| writing, own link busy | 5% |
| reading, own disk busy | 5% |
| reading, host's cores busy | 2% |
| writing, no local resource busy | 2% |
| computing | 1% |

| Blocked time, by the nodes' account | Share |
|---|---|
| turn | 57% |
| node cpu | 22% |
| local disk | 11% |
| local link | 8% |
| holder disk | 2% |
| holder link | 1% |

The whole run:

| Seconds | Tasks: writing, reading | MiB/s: append, read | GiB: lent, copies, unwritten, on disk | Disks of lenders: busy, write, read | Disks of owners: busy, write, read | Main waits |
|---|---|---|---|---|---|---|
| 36.1 | 30, 0 | 1966, 0 | 32.9, 0, 24.7, 1.80 | 94%, 76%, 0% | 98%, 85%, 0% | turn 78%, local link 8% |
| 72.3 | 27, 2 | 1398, 370 | 69.7, 27.9, 19.9, 4.17 | 98%, 68%, 3% | 98%, 91%, 0% | turn 80%, node cpu 8% |
| 108 | 25, 2 | 1509, 398 | 109, 56.9, 21.5, 5.59 | 96%, 77%, 2% | 96%, 88%, 1% | turn 70%, local disk 11% |
| 145 | 20, 5 | 1452, 725 | 143, 81.1, 21.1, 9.37 | 98%, 74%, 2% | 95%, 85%, 3% | turn 68%, node cpu 14% |
| 181 | 16, 6 | 1259, 1324 | 155, 89.2, 20.5, 14.5 | 98%, 75%, 2% | 91%, 74%, 8% | turn 55%, node cpu 21% |
| 217 | 11, 6 | 1371, 1012 | 159, 92.4, 21.0, 15.6 | 98%, 78%, 1% | 92%, 75%, 7% | turn 41%, node cpu 23% |
| 253 | 7, 8 | 1138, 1483 | 165, 91.9, 19.6, 26.1 | 99%, 74%, 2% | 90%, 66%, 11% | node cpu 37%, local disk 24% |
| 289 | 0, 10 | 802, 2247 | 143, 74.5, 10.6, 21.9 | 98%, 79%, 1% | 64%, 43%, 12% | node cpu 72%, local link 14% |
| 325 | 0, 6 | 0, 2114 | 95.2, 48.1, 0, 10.2 | 35%, 27%, 2% | 9%, 1%, 6% | node cpu 92%, local disk 4% |
| 361 | 0, 0 | 0, 972 | 0.62, 0.33, 0, 0.03 | 0%, 0%, 0% | 2%, 0%, 1% | node cpu 95%, local disk 3% |

| Disks | For each spilled byte: written, read | KiB for each seek: least, median, most | Busy seconds: least, median, most |
|---|---|---|---|
| 20 of lenders | 0.43, 0.01 | 954, 1123, 1671 | 274, 295, 312 |
| 30 of owners | 0.63, 0.05 | 1984, 2438, 4445 | 239, 267, 293 |

| Bytes were read from | Share |
|---|---|
| remote memory | 90% |
| local memory | 9% |
| local disk | 2% |

The nodes' counters, for each spilled byte: admitted 0.59, appended 1.00, clean_copy_read 0.38, evicted 0.11, fetched 0.90, peer_payload_socket 1.86, peer_received 1.86, peer_sent 1.86, placed_local_disk 0.36, placed_local_memory 0.12, placed_remote_disk 0.02, placed_remote_memory 0.50, read 0.98, short_circuit 0.02, tier_read_local_disk 0.01, tier_read_local_memory 0.08, tier_read_remote_memory 0.88.

| Last tasks | Size | Written, ended at | Of the median: size, rate | Stolen cores | Mostly | Main waits |
|---|---|---|---|---|---|---|
| reducer-26 on worker 46 | 17.4 GiB | 274, 344 | 138%, 96% | 0.09 | writing, own disk busy | turn 65%, node cpu 19% |
| reducer-28 on worker 48 | 18.2 GiB | 274, 345 | 145%, 100% | 0.15 | writing, own disk busy | turn 65%, node cpu 21% |
| reducer-27 on worker 47 | 17.8 GiB | 268, 345 | 141%, 98% | 0.34 | writing, own disk busy | turn 62%, node cpu 23% |
| reducer-24 on worker 44 | 16.6 GiB | 284, 357 | 132%, 88% | 0.44 | writing, own disk busy | turn 65%, node cpu 23% |
| reducer-29 on worker 49 | 18.6 GiB | 285, 361 | 148%, 98% | 0.62 | writing, own disk busy | turn 58%, node cpu 27% |

- **Writing is now 285 of the 361 s.** The disks are 90 to 99% busy until 253 s, and write 1.06 bytes for each byte, which alone takes 223 s at their full rate. Lenders' disks
  write at 68 to 79% of that rate, with a seek for each 1.1 MiB. At most 25 GiB are unwritten, of the 43 GiB that the limit assumes.
- **The last 76 s are the largest tasks' merges**, with nearly idle disks. They start last, because the smallest task goes first. The tail after the 90% mark is 16 s.
- Merges run at 200 to 300 MiB/s, near the link's 298, with 2.5 to 3 of the owner's 4 cores busy. The nodes charge that time to their CPU, even while the link is over 80% busy.
  The attribution may miss waits for the link behind the new prefetch; that was not checked.
- It was not run on 500 machines, which were 13% slower than 50 before.

## Third run: large tasks first near the end

**Questions.** Since the second run, the largest tasks write first near the end, stripes are placed in batches, the prefetch makes no copies, and a merge also
reads from its own disk.

1. Do the lenders' disks now write at their rate, and how much of the last merges' 76 s overlaps with other tasks' writes?
2. Does a merge reach its link's rate on four cores, also while the disks are busy?

One machine cannot answer them, for the reasons above.

**Answer.** 384 s, which is slower. Writing starts faster but ends later, and the merges take 60% longer, because they wait for disks.

Commit 4ef8bf27; the same scenario and method, one run on 50 other machines. No task had an error or a mismatch. Their hosts withheld 0.5 to 0.7 cores, as in the first
run and over twice as much as in the second. On 33 of them page cache is idle after 60 s, and `MADV_FREE` memory was again never evicted.

| | 0105eeab | 4ef8bf27 |
|---|---|---|
| Slowest 1%, s; speedup | 350; 3.3 | **384; 3.0** |
| Times the limit of 178 s | 1.97 | 2.16 |
| Mean task, s | 234 | 273 |
| End of writing: half, 90%, last, s | 187, 274, 285 | 175, 272, 304 |
| End of the task: half, 90%, last, s | 247, 345, 361 | 281, 381, 396 |
| Length of the merge: half, 90%, longest, s | 57, 72, 77 | 93, 125, 145 |
| Calls: median, slowest 1%, longest | 20 µs, 17 ms, 2.0 s | 20 µs, 19 ms, 2.6 s |
| Disk bytes for each spilled byte: written, read | 1.06, 0.06 | 1.06, 0.18 |

Until 90% of the tasks had ended, at 381 s:

| Workers | Cores: node, tasks | Host: busy, stolen cores | Link: out, in | Disk busy | Disk rate: write, read |
| --- | --- | --- | --- | --- | --- |
| 20 lenders | 0.54, 0 | 27%, 0.67 | 14%, 15% | 87% | 65%, 4% |
| 30 owners | 0.49, 0.05 | 25%, 0.47 | 12%, 12% | 80% | 54%, 14% |

| Tasks' time | Share |
| --- | --- |
| writing, own disk busy | 65% |
| reading, own disk busy | 14% |
| reading, no local resource busy | 11% |
| reading, own link busy | 3% |
| reading, host's cores busy | 3% |
| writing, no local resource busy | 1% |
| computing | 1% |
| writing, host's cores busy | 1% |
| writing, own link busy | 1% |

| Blocked time, by the nodes' account | Share |
| --- | --- |
| turn | 35% |
| local disk | 24% |
| node cpu | 16% |
| local link | 14% |
| holder disk | 8% |
| holder link | 3% |

The whole run:

| Seconds | Tasks: writing, reading | MiB/s: append, read | GiB: lent, copies, unwritten, on disk | Disks of lenders: busy, write, read | Disks of owners: busy, write, read | Main waits |
| --- | --- | --- | --- | --- | --- | --- |
| 39.6 | 30, 0 | 2297, 0 | 52.4, 0.42, 30.6, 0.04 | 92%, 87%, 0% | 98%, 87%, 0% | turn 39%, local disk 34% |
| 79.2 | 27, 3 | 1493, 211 | 107, 36.1, 26.4, 4.57 | 99%, 87%, 1% | 98%, 92%, 1% | turn 58%, local disk 22% |
| 119 | 24, 3 | 1487, 603 | 144, 66.7, 25.5, 7.56 | 99%, 73%, 3% | 97%, 86%, 3% | turn 49%, local disk 25% |
| 158 | 18, 7 | 1315, 829 | 170, 81.7, 25.2, 11.5 | 100%, 74%, 2% | 97%, 75%, 11% | turn 51%, local disk 21% |
| 198 | 12, 11 | 1145, 1204 | 187, 86.0, 25.2, 16.0 | 100%, 75%, 1% | 91%, 58%, 19% | turn 42%, local disk 18% |
| 238 | 11, 10 | 1020, 1039 | 192, 88.6, 24.6, 28.3 | 99%, 73%, 2% | 85%, 51%, 20% | local disk 23%, holder disk 23% |
| 277 | 2, 14 | 1025, 771 | 190, 93.0, 21.0, 30.5 | 99%, 74%, 2% | 85%, 58%, 14% | holder disk 27%, local link 22% |
| 317 | 0, 14 | 156, 1858 | 164, 80.1, 2.03, 33.2 | 99%, 72%, 4% | 65%, 10%, 34% | node cpu 32%, local disk 28% |
| 357 | 0, 9 | 0, 2110 | 123, 63.4, 0, 20.4 | 51%, 6%, 22% | 40%, 0%, 23% | node cpu 47%, local disk 28% |
| 396 | 0, 0 | 0, 1082 | 0.84, 0.35, 0, 0.19 | 2%, 0%, 1% | 18%, 0%, 11% | node cpu 64%, local link 19% |

| Disks | For each spilled byte: written, read | KiB for each seek: least, median, most | Busy seconds: least, median, most |
| --- | --- | --- | --- |
| 20 of lenders | 0.47, 0.03 | 927, 1073, 1700 | 300, 335, 338 |
| 30 of owners | 0.59, 0.15 | 776, 1868, 3223 | 233, 318, 380 |

| Bytes were read from | Share |
| --- | --- |
| remote memory | 87% |
| local memory | 8% |
| local disk | 3% |
| remote disk | 2% |

The nodes' counters, for each spilled byte: admitted 0.59, appended 1.00, clean_copy_read 0.38, evicted 0.16, fetched 0.95, peer_payload_socket 1.90, peer_received 1.91, peer_sent 1.91, placed_local_disk 0.36, placed_local_memory 0.12, placed_remote_disk 0.03, placed_remote_memory 0.48, read 0.98, rebuilt 0.01, short_circuit 0.02, tier_read_local_disk 0.03, tier_read_local_memory 0.08, tier_read_remote_disk 0.02, tier_read_remote_memory 0.90.

| Last tasks | Size | Written, ended at | Of the median: size, rate | Stolen cores | Mostly | Main waits |
| --- | --- | --- | --- | --- | --- | --- |
| reducer-26 on worker 46 | 17.4 GiB | 266, 376 | 138%, 101% | 0.26 | writing, own disk busy | turn 49%, local disk 20% |
| reducer-27 on worker 47 | 17.8 GiB | 304, 381 | 141%, 103% | 0.82 | writing, own disk busy | turn 50%, node cpu 23% |
| reducer-28 on worker 48 | 18.2 GiB | 272, 383 | 145%, 104% | 0.29 | writing, own disk busy | turn 49%, local disk 18% |
| reducer-24 on worker 44 | 16.6 GiB | 257, 392 | 132%, 94% | 0.75 | writing, own disk busy | turn 46%, node cpu 24% |
| reducer-29 on worker 49 | 18.6 GiB | 301, 396 | 148%, 103% | 0.85 | writing, own disk busy | turn 46%, node cpu 24% |

### Why the merges were slower

| Cause | Seconds of a merge | Evidence |
|---|---|---|
| The own disk | 20 to 35 for most tasks | The owners' disks read 0.15 bytes for each byte and served 0.03. The [optional loads](own-disk-reads.md) were blamed and removed, but the fourth run read even more |
| Holders' disks | 27 to 64 for the 11 tasks that merged while most others still wrote | Only 2% of the bytes came from those disks, so each such read waited long. The larger budget of unwritten bytes and the kernel's flusher are suspects; that was not checked |
| The node's CPU | 10 to 40 | It follows the withheld cores: 69 s on the machine that lost 1.9 |
| Rebuilds | Unknown | 1% of the bytes were rebuilt, and the fetched bytes rose from 0.90 to 0.95. The second run rebuilt under 0.5% |

The lenders' disks wrote at 87% of their rate for the first 80 s, against 68 to 76% before, and then at 72 to 75%. The largest task still ended its writes last but one, at 301 s,
so the new order hardly shortened the tail: the last merges ran for 92 s after the last write.

## Fourth run: without the optional loads

**Questions.** Do the merges regain their speed without the optional loads? What makes the lenders' disks seek 27 times a second after the first 80 s? Each machine now
also records its disk's request counters every 2 s.

**Answer.** No: 402 s. The optional loads were not the cause. Writing is faster than ever for 127 s, and then slow merges feed on themselves, as before the redesign.

Commit f8b92a1f; the same scenario and method, one run on 50 other machines. No task had an error or a mismatch. The hosts withheld 0.60 cores of the mean lender and 0.36 of
the mean owner. On 39 machines page cache is idle after 60 s. The prefetch had its whole budget, as in the second run; in the third it had half.

| | 0105eeab | 4ef8bf27 | f8b92a1f |
|---|---|---|---|
| Slowest 1%, s; speedup | 350; 3.3 | 384; 3.0 | **402; 2.9** |
| Times the limit of 178 s | 1.97 | 2.16 | 2.26 |
| Mean task, s | 234 | 273 | 277 |
| End of writing: half, 90%, last, s | 187, 274, 285 | 175, 272, 304 | 166, 269, 323 |
| End of the task: half, 90%, last, s | 247, 345, 361 | 281, 381, 396 | 329, 383, 424 |
| Length of the merge: half, 90%, longest, s | 57, 72, 77 | 93, 125, 145 | 110, 161, 194 |
| Calls: median, slowest 1%, longest | 20 µs, 17 ms, 2.0 s | 20 µs, 19 ms, 2.6 s | 20 µs, 17 ms, 3.9 s |
| Disk bytes for each spilled byte: written, read | 1.06, 0.06 | 1.06, 0.18 | 1.05, 0.26 |

Until 90% of the tasks had ended, at 383 s:

| Workers | Cores: node, tasks | Host: busy, stolen cores | Link: out, in | Disk busy | Disk rate: write, read |
| --- | --- | --- | --- | --- | --- |
| 20 lenders | 0.54, 0 | 27%, 0.60 | 15%, 15% | 90% | 68%, 6% |
| 30 owners | 0.47, 0.05 | 24%, 0.36 | 12%, 12% | 85% | 50%, 19% |

| Tasks' time | Share |
| --- | --- |
| writing, own disk busy | 58% |
| reading, own disk busy | 21% |
| reading, no local resource busy | 9% |
| reading, own link busy | 5% |
| reading, host's cores busy | 2% |
| writing, own link busy | 2% |
| writing, no local resource busy | 1% |
| computing | 1% |
| writing, host's cores busy | 1% |

| Blocked time, by the nodes' account | Share |
| --- | --- |
| turn | 34% |
| local disk | 23% |
| node cpu | 15% |
| holder disk | 14% |
| local link | 13% |
| holder link | 2% |

The whole run:

| Seconds | Tasks: writing, reading | MiB/s: append, read | GiB: lent, copies, unwritten, on disk | Disks of lenders: busy, write, read | Disks of owners: busy, write, read | Main waits |
| --- | --- | --- | --- | --- | --- | --- |
| 42.4 | 29, 1 | 2332, 13.7 | 59.6, 2.55, 32.4, 0.18 | 96%, 92%, 0% | 98%, 89%, 0% | turn 56%, local disk 21% |
| 84.7 | 26, 2 | 1717, 552 | 117, 39.7, 31.1, 5.34 | 100%, 95%, 0% | 97%, 90%, 0% | turn 53%, local disk 20% |
| 127 | 19, 5 | 1596, 791 | 150, 65.7, 29.5, 9.28 | 100%, 91%, 1% | 98%, 84%, 5% | turn 40%, local disk 29% |
| 169 | 15, 9 | 1119, 816 | 182, 79.0, 24.6, 17.5 | 99%, 79%, 2% | 97%, 64%, 19% | turn 45%, local disk 21% |
| 212 | 11, 12 | 923, 659 | 198, 89.5, 19.8, 28.1 | 99%, 73%, 3% | 87%, 50%, 23% | turn 34%, holder disk 29% |
| 254 | 8, 10 | 1153, 838 | 201, 92.9, 27.1, 32.8 | 99%, 73%, 3% | 89%, 47%, 24% | holder disk 32%, local disk 21% |
| 297 | 1, 17 | 402, 1306 | 183, 74.3, 11.0, 46.4 | 99%, 74%, 6% | 87%, 25%, 38% | holder disk 33%, local disk 32% |
| 339 | 0, 14 | 51.6, 1806 | 152, 67.4, 0.46, 40.1 | 97%, 37%, 28% | 76%, 2%, 43% | local disk 33%, node cpu 27% |
| 381 | 0, 4 | 0, 1944 | 52.5, 26.6, 0, 10.2 | 29%, 1%, 14% | 40%, 0%, 21% | node cpu 50%, local link 23% |
| 424 | 0, 0 | 0, 350 | 0.98, 0.54, 0, 0.08 | 1%, 0%, 0% | 4%, 0%, 2% | node cpu 81%, local link 14% |

| Disks | For each spilled byte: written, read | KiB for each seek: least, median, most | Busy seconds: least, median, most |
| --- | --- | --- | --- |
| 20 of lenders | 0.50, 0.05 | 1200, 1425, 1624 | 327, 347, 354 |
| 30 of owners | 0.55, 0.21 | 668, 1615, 3339 | 247, 334, 365 |

| Bytes were read from | Share |
| --- | --- |
| remote memory | 87% |
| local memory | 6% |
| local disk | 4% |
| remote disk | 3% |

The nodes' counters, for each spilled byte: admitted 0.63, appended 1.00, clean_copy_read 0.37, evicted 0.14, fetched 0.99, peer_payload_socket 1.94, peer_received 1.95, peer_sent 1.95, placed_local_disk 0.33, placed_local_memory 0.12, placed_remote_disk 0.04, placed_remote_memory 0.52, read 0.98, short_circuit 0.02, tier_read_local_disk 0.04, tier_read_local_memory 0.07, tier_read_remote_disk 0.03, tier_read_remote_memory 0.92.

| Last tasks | Size | Written, ended at | Of the median: size, rate | Stolen cores | Mostly | Main waits |
| --- | --- | --- | --- | --- | --- | --- |
| reducer-26 on worker 46 | 17.4 GiB | 267, 377 | 138%, 102% | 0.23 | writing, own disk busy | turn 51%, local disk 20% |
| reducer-29 on worker 49 | 18.6 GiB | 270, 383 | 148%, 107% | 0.11 | writing, own disk busy | turn 51%, local disk 18% |
| reducer-21 on worker 41 | 15.4 GiB | 248, 398 | 122%, 86% | 0.82 | writing, own disk busy | turn 44%, node cpu 26% |
| reducer-23 on worker 43 | 16.2 GiB | 289, 405 | 129%, 89% | 0.71 | writing, own disk busy | turn 50%, node cpu 26% |
| reducer-27 on worker 47 | 17.8 GiB | 323, 424 | 141%, 93% | 1.60 | writing, own disk busy | turn 47%, node cpu 29% |

Requests of the mean disk. A read has about 125 KiB, and a write 254 KiB.

| Until, s | Lenders: reads/s | ms for each read | Writes/s | Owners: reads/s | Writes/s |
|---|---|---|---|---|---|
| 40 | 0.0 | 169 | 130.6 | 0.0 | 126.7 |
| 80 | 1.0 | 171 | 143.4 | 0.9 | 136.5 |
| 120 | 2.0 | 153 | 139.1 | 8.0 | 129.9 |
| 160 | 4.7 | 162 | 122.7 | 49.0 | 102.7 |
| 200 | 9.7 | 144 | 110.8 | 63.8 | 82.4 |
| 240 | 9.5 | 149 | 110.2 | 79.2 | 67.0 |
| 280 | 16.1 | 133 | 112.7 | 85.2 | 64.1 |
| 320 | 23.6 | 102 | 107.1 | 145.5 | 9.3 |
| 360 | 116.0 | 29 | 4.3 | 113.2 | 1.3 |
| 400 | 5.2 | 23 | 0.1 | 31.4 | 0.5 |

### What stands in the way

- **An owner seems to thrash during its merge.** Of 15 owners that were examined, each read 2.6 to 3.9 GB from its disk, whatever its task's size. The largest tasks read only 0.6 of their
  1.7 GB of local memory from there, and fetched over 1 GB twice. That fits a prefetch and loads that together exceed the worker's memory, and evict the pool and each other. The
  [simulator shows that effect](chunk-prefetch.md#half-of-the-budget), but no counter here proves it. Since the second run, the prefetch keeps its buffers without a copy and queues its fetches, and more memory may be dirty.
- **Short reads cost the lenders a quarter of their rate.** Their writes fall as reads of half a chunk appear, each of which waits about 150 ms. Those waits are up to a third of all blocked time.
  Which pages those reads need was not recorded.
- **The last task** lost 1.6 cores to its host, and ended 19 s after the others.

The hosts of the second run were quieter than those of the other three, so it is unknown how much of the loss since then is due to the code.

## Fifth run: a control and a bisection

**Questions.** How much of the loss since the second run is due to the code, and how much to the hosts? Which changes make the owners read their disks?
Four builds run at the same time, each on 50 of 200 machines with interleaved numbers, so that they meet the same hosts. One machine cannot answer this, for the reasons above.

**Answer.** Most of the loss is not due to the code: the second run's product now takes 395 s, not 350 s. One regression is real: at 4fc8f41f merges fetch chunks twice.

The same scenario and method, one run of each build with its own benchmark. No task had an error or a mismatch.

- A is 5cb57710, which has the second run's product.
- B is 4fc8f41f: prefetch without copies, batches of puts, and racks.
- C is e3e5357a with [half of the prefetch's budget](chunk-prefetch.md#half-of-the-budget), and without penalties for slow holders.
- D is C without yielding to the kernel's flusher, and without the rules for the end of a peak.

| | Second run | A | B | C | D |
|---|---|---|---|---|---|
| Slowest 1%, s | 350 | 395 | 395 | 404 | 418 |
| Times the limit of 178 s | 1.97 | 2.22 | 2.21 | 2.27 | 2.35 |
| Mean task, s | 234 | 267 | 280 | 269 | 270 |
| End of writing: half, 90%, last, s | 187, 274, 285 | 200, 290, 309 | 198, 288, 303 | 183, 278, 337 | 218, 287, 348 |
| End of the task: half, 90%, last, s | 247, 345, 361 | 278, 381, 420 | 346, 395, 401 | 290, 361, 437 | 318, 381, 481 |
| Length of the merge: half, 90%, longest, s | 57, 72, 77 | 77, 100, 110 | 107, 146, 164 | 85, 114, 118 | 81, 121, 133 |
| Disk reads for each byte: owners, lenders | 0.05, 0.01 | 0.12, 0.04 | 0.14, 0.05 | 0.12, 0.03 | 0.09, 0.04 |
| Fetched for each byte | 0.90 | 0.92 | 0.95 | 0.92 | 0.91 |
| Rebuilt for each byte | Under 0.005 | 0.004 | 0.004 | 0.004 | 0.003 |
| Lenders' write rate, of their disks' | 66% | 60% | 60% | 72% | 64% |
| Blocked time: turn, node CPU, holder disk | | 46%, 21%, 2% | 43%, 17%, 10% | 32%, 19%, 5% | 37%, 19%, 7% |
| Stolen cores: lenders, owners | 0.24, 0.25 | 0.68, 0.49 | 0.56, 0.49 | 0.66, 0.63 | 0.67, 0.58 |
| Stolen cores of the last task's machine | 0.62 | 1.21 | 0.78 | 1.57 | 1.12 |
| `pglazyfree` of the mean owner, GB | | 14.2 | 2.2 | 2.2 | 2.4 |
| Mean of the 15 largest tasks: `pglazyfreed`, GB | | 0.14 | 0.38 | 0.03 | 0.03 |
| The same: fetched less read, GB | | -0.74 | 0.27 | -0.83 | -0.80 |

- **The slowest 1% does not separate the builds.** In A, C and D the last task ran on a machine that lost over a core. In C, 28 tasks had ended at 362 s, and the other two took 70 s more.
- **Reused prefetch buffers are the probable cause of B's slow merges.** Linux moves a page in its LRU list only at the first `MADV_FREE`, which `pglazyfree` counts. A freed each slot's pages, so new chunks were youngest.
  B reuses them, so they age and are reclaimed with unread chunks. One lost page discards the file's whole prefetch. Holders that are short of memory have released what they served, so the second fetch reads a disk.
  The counters fit this, but B has other changes too. `MADV_DONTNEED` before the reuse would restore the order, at the cost of the page faults; it was not measured.
- **C and D fetch no more than A**, and the kernel takes almost none of their discardable pages. Half of the budget probably explains that, but it was not separated from the penalties, and the unchanged e3e5357a was not run.
- **Yielding to the flusher and the end-of-peak rules seem to help** together: C reaches the 90% mark 20 s before D. The mean task is equal.
- **A wrong guess:** that the code caused all of the owners' additional disk reads. The control reads 2.3 times as much as it did in the second run. Why is unknown.

## Sixth run: the current product against the control

**Questions.** Does 5989c58a still fetch chunks twice? Is it faster than 5cb57710 on the same hosts? No earlier run measured this product.

**Answer.** The repeated fetches of the fifth run did not appear, but rebuilds add 4% to the fetched bytes. The slowest 1% took **312 s and 299 s**, against 352 s and 344 s for the control.
The mean task gains only 1 to 4%, and part of the gain may be the testbed's.

A is 5cb57710 and E is 5989c58a, each with its own benchmark. They ran at the same time on the even and the odd of 100 machines, and then again with the groups swapped.
No task had an error or a mismatch.

| | A, even | E, odd | A, odd | E, even |
|---|---|---|---|---|
| Run | First | First | Second | Second |
| Slowest 1%, s | 352 | **312** | 344 | **299** |
| Times the limit of 178 s | 1.98 | 1.75 | 1.93 | 1.68 |
| Mean task, s | 218 | 214 | 220 | 210 |
| End of writing: half, 90%, last, s | 170, 266, 314 | 153, 234, 250 | 177, 264, 285 | 153, 232, 240 |
| End of the task: half, 90%, last, s | 213, 338, 385 | 199, 302, 333 | 223, 329, 358 | 207, 296, 303 |
| Length of the merge: half, 90%, longest, s | 43, 65, 80 | 50, 74, 83 | 42, 67, 88 | 49, 74, 80 |
| Disk bytes for each spilled byte: written, read | 1.05, 0.06 | 1.03, 0.10 | 1.05, 0.06 | 1.03, 0.08 |
| For each spilled byte: fetched, rebuilt | 0.903, 0.001 | 0.936, 0.008 | 0.903, 0.002 | 0.937, 0.008 |
| Lenders: write rate of their disks'; median KiB for each seek | 67%; 1139 | 82%; 2806 | 68%; 1156 | 84%; 3187 |
| Stolen cores: lenders, owners | 0.34, 0.33 | 0.45, 0.36 | 0.38, 0.36 | 0.42, 0.23 |
| Stolen cores of the last task's machine | 1.82 | 0.59 | 0.28 | 0.22 |

- **Rebuilds explain the additional fetches.** Over E's 30 owners, fetched less read bytes rise by 5.5 for each rebuilt byte, with a correlation of 0.97 to 0.98.
  Without rebuilds the fit gives -1.2 GB, and A's gives -1.1 GB.
- **The fix of the prefetch was not stressed.** `pglazyfreed` stayed at 0 on the owners of both builds. On the busier hosts of the fifth run, even A lost 0.14 GB of such pages.
- **The testbeds differ.** Since 859c9f0b, the testbed's expiry pauses while the kernel's flusher runs, which removes seeks on the lenders. That is where E gains, and these runs do not
  separate it from the product's changes. Local files (1,148 s) were not timed again with it.
- **The machines' own background threshold started writeback early** on 17 and 19 of E's 20 lenders, which had up to 1.8 GB of dirty pages, and on none of A's. The effect on the time is unknown.
- **The hosts matter as much as the code.** A took 395 s in the fifth run, when the mean owner lost 0.49 cores and the mean lender 0.68. E has not run on such hosts.

### Where the time goes

This is the slower run of E.

Calls: median 0.01 ms, slowest 1% from 14.0 ms, longest 2163 ms.

Until 90% of the tasks had ended, at 302 s:

| Workers | Cores: node, tasks | Host: busy, stolen cores | Link: out, in | Disk busy | Disk rate: write, read |
| --- | --- | --- | --- | --- | --- |
| 20 lenders | 0.57, 0 | 31%, 0.45 | 18%, 19% | 97% | 82%, 5% |
| 30 owners | 0.48, 0.05 | 27%, 0.36 | 16%, 15% | 83% | 65%, 8% |

| Tasks' time | Share |
| --- | --- |
| writing, own disk busy | 71% |
| reading, own link busy | 12% |
| reading, no local resource busy | 7% |
| reading, own disk busy | 4% |
| writing, own link busy | 2% |
| reading, host's cores busy | 2% |
| writing, no local resource busy | 1% |
| computing | 1% |
| writing, host's cores busy | 1% |

| Blocked time, by the nodes' account | Share |
| --- | --- |
| turn | 42% |
| local link | 20% |
| local disk | 19% |
| node cpu | 16% |
| holder link | 3% |
| holder disk | 1% |

The whole run:

| Seconds | Tasks: writing, reading | MiB/s: append, read | GiB: lent, copies, unwritten, on disk | Disks of lenders: busy, write, read | Disks of owners: busy, write, read | Main waits |
| --- | --- | --- | --- | --- | --- | --- |
| 33.3 | 30, 0 | 2434, 0 | 50.3, 0, 31.3, 0.04 | 93%, 87%, 0% | 97%, 85%, 0% | turn 54%, local disk 20% |
| 66.6 | 27, 2 | 1733, 490 | 87.0, 23.6, 30.2, 3.49 | 100%, 96%, 0% | 96%, 89%, 0% | turn 60%, local disk 17% |
| 99.9 | 24, 3 | 1718, 501 | 133, 51.1, 31.9, 6.46 | 100%, 94%, 0% | 98%, 89%, 1% | turn 57%, local disk 16% |
| 133 | 19, 5 | 1431, 1055 | 154, 66.8, 29.2, 9.25 | 99%, 86%, 2% | 94%, 78%, 6% | turn 51%, local disk 20% |
| 166 | 15, 5 | 1473, 1536 | 161, 71.8, 29.9, 12.6 | 99%, 88%, 2% | 89%, 74%, 6% | turn 39%, local link 22% |
| 200 | 14, 1 | 1504, 951 | 168, 80.2, 29.8, 15.1 | 99%, 91%, 2% | 91%, 78%, 4% | turn 30%, local link 28% |
| 233 | 4, 10 | 1325, 714 | 195, 93.7, 26.5, 25.2 | 99%, 92%, 2% | 93%, 76%, 7% | local link 32%, local disk 27% |
| 266 | 0, 14 | 209, 3054 | 169, 75.6, 6.32, 39.5 | 99%, 82%, 2% | 61%, 21%, 27% | local link 36%, node cpu 34% |
| 300 | 0, 6 | 0, 2843 | 72.7, 36.9, 0, 21.1 | 90%, 24%, 38% | 37%, 1%, 25% | local link 41%, node cpu 37% |
| 333 | 0, 0 | 0, 409 | 0.89, 0.40, 0, 0.15 | 1%, 0%, 0% | 1%, 0%, 1% | node cpu 58%, local link 36% |

| Disks | For each spilled byte: written, read | KiB for each seek: least, median, most | Busy seconds: least, median, most |
| --- | --- | --- | --- |
| 20 of lenders | 0.47, 0.03 | 1990, 2806, 3205 | 278, 294, 298 |
| 30 of owners | 0.56, 0.07 | 1792, 2279, 3022 | 216, 254, 278 |

| Bytes were read from | Share |
| --- | --- |
| remote memory | 89% |
| local memory | 8% |
| local disk | 2% |
| remote disk | 1% |

| Last tasks | Size | Written, ended at | Of the median: size, rate | Stolen cores | Mostly | Main waits |
| --- | --- | --- | --- | --- | --- | --- |
| reducer-26 on worker 46 | 17.4 GiB | 224, 301 | 138%, 96% | 0.52 | writing, own disk busy | turn 45%, node cpu 20% |
| reducer-20 on worker 40 | 15 GiB | 241, 302 | 119%, 82% | 0.51 | writing, own disk busy | turn 57%, local link 17% |
| reducer-23 on worker 43 | 16.2 GiB | 230, 304 | 129%, 89% | 0.59 | writing, own disk busy | turn 48%, node cpu 20% |
| reducer-21 on worker 41 | 15.4 GiB | 245, 310 | 122%, 82% | 0.37 | writing, own disk busy | turn 54%, local link 16% |
| reducer-28 on worker 48 | 18.2 GiB | 250, 333 | 145%, 91% | 0.59 | writing, own disk busy | turn 42%, node cpu 26% |

### What stands in the way

- **The disks' writes.** Until 233 s the disks are 89 to 100% busy, and tasks mostly wait for their turn or their own disk. They write 1.03 bytes for each byte, where the
  [limit's model](end-of-peak.md) writes 0.89. Lenders write at 86 to 96% of their rate, and owners at 74 to 89%.
- **The last merges overlap no writing.** 14 tasks still merge at 266 s, and the last ends 83 s after the last write (63 s in the other run). They wait for their own links and their nodes' CPU.
- **The median merge is 7 s longer than A's.** E rebuilds five times as much, evicts 0.19 bytes for each byte instead of 0.09, and reads more from disks. No machine failed, so the rebuilds
  are probably hedged reads. Their cause and their cost in seconds were not measured.
- **The last task** was the second largest and the last to end its writes. The tail after the 90% mark was 31 s, and 7 s in the other run.

## Seventh run: five builds side by side

**Questions.** Is 75841f93 faster than b2804940? What do three candidates gain, each by itself on top of it: batched puts, merges that read the own disk beside the link, and an
order of tasks by remaining time? Their gains depend on real links, kernels and withheld cores, which one machine does not show.

**Answer.** Writing ends about 10 s sooner, and the lenders need 7 to 14% less CPU time. One run each does not separate the candidates. All five ran at the same time on interleaved groups of 50, and no task had an error or a mismatch.

| | b2804940 | 75841f93 | Batched puts | Own disk | Order |
|---|---|---|---|---|---|
| Slowest 1%; mean task, s | 306; 204 | 320; 203 | 287; 194 | 284; 193 | 285; 197 |
| End of writing: half, 90%, last, s | 141, 233, 255 | 187, 222, 247 | 161, 222, 230 | 153, 222, 229 | 166, 231, 236 |
| End of the task: half, 90%, last, s | 214, 284, 317 | 249, 280, 398 | 204, 279, 293 | 197, 275, 294 | 244, 281, 297 |
| Length of the merge: half, 90%, longest, s | 48, 66, 78 | 53, 73, 151 | 43, 66, 80 | 47, 65, 73 | 45, 71, 88 |
| Longest call, ms | 1630 | 2458 | 2056 | 1450 | 2245 |
| Disk bytes for each spilled byte: written, read | 1.03, 0.06 | 1.02, 0.07 | 1.02, 0.03 | 1.02, 0.05 | 1.04, 0.05 |
| For each spilled byte: fetched, rebuilt | 0.913, 0.004 | 0.904, 0.002 | 0.897, 0.000 | 0.896, 0.000 | 0.905, 0.002 |
| Nodes' core-seconds for each GiB: owners, lenders | 11.2, 8.9 | 11.5, 8.3 | 10.7, 7.3 | 10.4, 7.7 | 10.6, 7.7 |
| Stolen cores: lenders, owners, slowest three | 0.49, 0.38, 1.00 | 0.41, 0.42, 1.22 | 0.36, 0.38, 0.82 | 0.46, 0.40, 1.02 | 0.32, 0.42, 0.30 |

- **The slowest 1% follows the slowest machine.** With 75841f93, one owner lost 2.4 cores and ended 105 s after the others. The 90% mark is the steadier figure: 275 to 281 s, against 284 s.
- **Batched puts** save about 0.4 core-seconds for each GiB on lenders, and nothing visible on owners.
- **Reading the own disk** gave a median merge of 301 MiB/s on quiet machines, against 265 to 298 for the other builds. The fastest merge was no faster.
- **The order** works as designed: the three largest tasks ended by 270 s, and tasks of 13 to 15 GiB wrote last. But writing ended 9 s later than in the other new builds, whose lenders kept 93 to 96% of their limit of
  unwritten bytes near the end, against 86%. The 90% mark did not move.

## Eighth run: the combined product

**Question.** Is 4d7e6994, which combines the changes since the run on 500 machines, faster than b2804940?

**Answer.** Yes: **297 s** against 355 s, in one run of each at the same time, on the even and the odd of 100 busy machines. Part of the gain is the hosts': the control's lenders and its
slowest tasks lost more cores. No task had an error or a mismatch. It was not run on 500 machines.

| | b2804940 | 4d7e6994 |
|---|---|---|
| Slowest 1%; mean task, s | 355; 243 | 297; 205 |
| End of writing: half, 90%, last, s | 196, 271, 280 | 163, 230, 241 |
| End of the task: half, 90%, last, s | 264, 357, 362 | 216, 295, 305 |
| Length of the merge: half, 90%, longest, s | 67, 85, 106 | 53, 77, 94 |
| Longest call, ms | 1573 | 2228 |
| Disk bytes for each spilled byte: written, read | 1.05, 0.11 | 1.04, 0.09 |
| For each spilled byte: fetched, rebuilt | 0.954, 0.011 | 0.902, 0.001 |
| Nodes' core-seconds for each GiB: owners, lenders | 13.2, 10.8 | 11.3, 7.9 |
| Stolen cores: lenders, owners, slowest three | 0.69, 0.52, 0.95 | 0.49, 0.53, 0.45 |

Where the owner lost under a quarter of a core, the median merge ran at 281 MiB/s, against 231. The lenders' disks wrote at 91 to 97% of their rate until 213 s. Half of the tasks still merge after the last write, for up to 64 s.

## Ninth run: release 0.3.0

**Question.** What does the release's code take for `quarter-peak` at real durations, and where does the time go? One machine holds neither
the 410 GB nor 50 links and kernels. One run on 50 machines is the smallest that compares with the earlier ones.

**Answer.** c1e1f711 took **326 s**, which is 1.83 times the limit of 178 s, with no error or mismatch. That is 29 s more than the eighth run, and nearly all of it is in the last merges. These machines
lost more cores, and two owners had slow processors. No control ran beside it, so the run does not exclude a regression since 4d7e6994.

The set-up is that of the earlier runs, with a round trip of 4 ms. The nodes had a class data archive. On some machines, the kernel started writeback before the testbed's limit.

| | cac0a257 | b2804940, seventh run | b2804940, eighth | 4d7e6994 | c1e1f711 |
|---|---|---|---|---|---|
| Slowest 1%; mean task, s | 669; 507 | 306; 204 | 355; 243 | 297; 205 | **326**; 220 |
| End of writing: half, 90%, last, s | 195, 330, 364 | 141, 233, 255 | 196, 271, 280 | 163, 230, 241 | 192, 234, 252 |
| End of the task: half, 90%, last, s | 592, 667, 681 | 214, 284, 317 | 264, 357, 362 | 216, 295, 305 | 277, 312, 348 |
| Length of the merge: half, 90%, longest, s | 339, 393, 408 | 48, 66, 78 | 67, 85, 106 | 53, 77, 94 | 63, 96, 108 |
| Longest call, s | 6.9 | 1.6 | 1.6 | 2.2 | 4.8 |
| Disk bytes for each spilled byte: written, read | 1.06, 0.55 | 1.03, 0.06 | 1.05, 0.11 | 1.04, 0.09 | 1.05, 0.13 |
| Nodes' core-seconds for each GiB: owners, lenders | | 11.2, 8.9 | 13.2, 10.8 | 11.3, 7.9 | 14.0, 9.2 |
| Stolen cores: lenders, owners | | 0.49, 0.38 | 0.69, 0.52 | 0.49, 0.53 | 0.76, 0.63 |

Until 90% of the tasks had ended, at 312 s:

| Workers | Cores: node, tasks | Host: busy, stolen cores | Link: out, in | Disk busy | Disk rate: write, read |
| --- | --- | --- | --- | --- | --- |
| 20 lenders | 0.55, 0 | 29%, 0.78 | 16%, 19% | 94% | 81%, 5% |
| 30 owners | 0.56, 0.06 | 29%, 0.54 | 16%, 14% | 84% | 64%, 11% |

| Tasks' time | Share |
| --- | --- |
| writing, own disk busy | 62% |
| reading, no local resource busy | 10% |
| reading, own disk busy | 9% |
| reading, own link busy | 5% |
| reading, host's cores busy | 4% |
| writing, host's cores busy | 3% |
| writing, own link busy | 3% |
| writing, no local resource busy | 3% |
| computing | 2% |

| Blocked time, by the nodes' account | Share |
| --- | --- |
| turn | 40% |
| node cpu | 25% |
| local link | 19% |
| local disk | 9% |
| holder link | 6% |
| holder disk | 1% |

The whole run:

| Seconds | Tasks: writing, reading | MiB/s: append, read | GiB: lent, copies, unwritten, on disk | Disks of lenders: busy, write, read | Disks of owners: busy, write, read | Main waits |
| --- | --- | --- | --- | --- | --- | --- |
| 34.8 | 28, 2 | 2674, 39.4 | 54.1, 0.28, 37.1, 0.05 | 96%, 93%, 0% | 99%, 94%, 0% | turn 64%, node cpu 20% |
| 69.6 | 24, 4 | 1542, 721 | 93.1, 26.6, 29.3, 4.38 | 100%, 96%, 0% | 96%, 86%, 0% | turn 68%, node cpu 14% |
| 104 | 20, 5 | 1587, 978 | 127, 52.2, 27.9, 8.08 | 100%, 96%, 0% | 93%, 84%, 2% | turn 51%, node cpu 20% |
| 139 | 18, 4 | 1506, 1083 | 151, 71.1, 26.9, 13.5 | 99%, 94%, 1% | 92%, 81%, 3% | turn 39%, node cpu 27% |
| 174 | 17, 2 | 1535, 506 | 176, 88.4, 26.2, 19.7 | 99%, 95%, 0% | 95%, 85%, 1% | turn 34%, node cpu 25% |
| 209 | 12, 6 | 1443, 515 | 207, 107, 25.4, 35.6 | 98%, 92%, 1% | 93%, 80%, 4% | turn 28%, node cpu 25% |
| 244 | 2, 15 | 960, 1586 | 201, 103, 19.1, 57.8 | 97%, 83%, 2% | 85%, 55%, 16% | node cpu 33%, local link 30% |
| 278 | 0, 14 | 65.0, 3115 | 155, 86.3, 0.26, 65.3 | 96%, 75%, 7% | 58%, 6%, 39% | node cpu 37%, holder link 26% |
| 313 | 0, 3 | 0, 2376 | 43.6, 23.1, 0, 14.0 | 59%, 1%, 38% | 43%, 0%, 34% | node cpu 53%, local link 26% |
| 348 | 0, 0 | 0, 345 | 1.17, 0.56, 0, 0.36 | 0%, 0%, 0% | 4%, 0%, 3% | node cpu 91%, local link 8% |

| Last tasks | Size | Written, ended at | Of the median: size, rate | Stolen cores | Mostly | Main waits |
| --- | --- | --- | --- | --- | --- | --- |
| reducer-25 on worker 45 | 17 GiB | 230, 309 | 135%, 99% | 0.27 | writing, own disk busy | turn 50%, local link 16% |
| reducer-20 on worker 40 | 15 GiB | 252, 312 | 119%, 86% | 0.24 | writing, own disk busy | turn 64%, local link 14% |
| reducer-24 on worker 44 | 16.6 GiB | 231, 323 | 132%, 93% | 0.25 | writing, own disk busy | turn 49%, node cpu 30% |
| reducer-28 on worker 48 | 18.2 GiB | 229, 325 | 145%, 101% | 0.54 | writing, own disk busy | turn 44%, node cpu 21% |
| reducer-29 on worker 49 | 18.6 GiB | 240, 348 | 148%, 97% | 0.56 | writing, own disk busy | turn 38%, node cpu 38% |

### Why the last ones were last

They are large, and merged at 176 to 257 MiB/s on links of 298.

- **Slow processors.** On workers 44 and 49, the task itself needed 1.2 core-seconds for each GiB of its merge, against 0.6 to 1.0 on the other large tasks' machines. Their nodes needed 5.6 and 5.8, against 2.9 to 5.1.
- **Slow lenders.** Five of the 20 lost 1.7 to 2.6 cores between 210 and 290 s, and 24 of the 25 slow-holder warnings name three of them. The eight largest tasks waited 6 to 30 s for holders' links in their merges, against 1 to 5 s in the eighth run.
  So the median merge on an owner that lost under a quarter of a core fell from 281 to 240 MiB/s.
- **Their own disks.** The three slowest read 1.9 to 2.5 GiB from them, which were 82 to 87% busy. Faster processors alone would therefore gain little.
- **Long calls.** 13 tasks had a call over 1.5 s, against one in the eighth run. We did not find their cause. One lender's emulated disk was 8.8 s late in all.

### What stands in the way

The disks write 1.05 bytes for each byte, and until 209 s they are 92 to 100% busy while tasks wait for their turn. Writing ends at 234 s for 90% of the tasks, and the last merges then overlap no writing, for 96 s after the last write.
