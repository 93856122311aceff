# Batches of gets, and the rest of an owner's CPU time

**Problem.** On [500 machines](time-table-500-machines.md), the last tasks were those whose hosts withheld 1.4 to 2.3 of their four cores. With 2.3 cores withheld, a merging
owner was idle for only 0.55 cores, so its rate followed its CPU time for each byte. The node had about a third of that; the rest was the network tunnel, the kernel and the task.
With chunks of 256 KiB, a merge woke the owner's threads 11,000 times for each GiB, and the holders' as often. Each wake-up runs with cold caches.

**Method.** One owner, 16 holders and a task with 8 MiB of buffers merge 100 runs of 16 MiB in calls of 64 KiB. Chunks and buffers are those of `quarter-peak`, and `tbf`
limits the loopback to 2.5 Gbit/s. Variants are alive at once and take turns. Costs are core-seconds for each GiB, from `schedstat`. "Quiet" figures are medians and ranges of six merges,
on a 32-core VM that ran four such comparisons side by side. "Loaded" figures are from six cores of a VM at a load average of 50 to 100, where equal runs differ by up to half.

## Batches

The messages did not change, so older nodes work on either side.

1. `ChunkPrefetcher` groups its chunks by holder. A batch starts when it has 7 ms of the link, or when a reader has covered a third of the
   distance to one of its chunks, or is within both four chunks and 200 ms of it. Without the last rule, a simulated merge with three chunks of prefetch lost 2%.
2. `FetchWindow` admits a batch as a whole. Otherwise each reply would admit one get, and the batches would dissolve.
3. The payload socket takes 4 MiB at once (`TCP_NOTSENT_LOWAT`), and wakes its reader when all announced replies are there (`SO_RCVLOWAT`).
   That threshold halves after a wait of 200 ms.

| Quiet | Owner | Its wake-ups | Holders | Their wake-ups |
|---|---|---|---|---|
| b2804940 | 3.23 (2.98 to 3.35) | 11,300 | 4.01 | 11,600 |
| Steps 1 and 2 alone | 2.80 (2.69 to 2.92) | 7,800 | 3.39 | 10,100 |
| Step 3 alone | 2.90 (2.54 to 2.97) | 8,500 | 3.17 | 6,900 |
| **All** | **2.47** (2.15 to 2.60) | 4,800 | **2.88** | 5,800 |

An [earlier attempt](read-path.md) had only step 1, with chunks of 1 MiB on an unlimited link, and gained 4%.

With chunks of 1 MiB and no limit on the link (loaded, four rounds, nine holders), a merge of 100 runs rose from 834 to 1,018 MiB/s, and cost 3.6 instead of 4.5 in all processes. A scan and a write were unchanged within the noise.

**A merge of 500 runs of 2 MiB in calls of 4 KiB may have lost a tenth**: 318 (303 to 373) against 362 (358 to 382) MiB/s, and 376 against 411 in another series (loaded). A build with only the
batches had 332 (280 to 407). The thread that serves the task woke a third more often. The cause is unknown.

The first version shared the wake-up among puts too. That saved holders 0 to 16%, but a writer fell from 239 to 213 MiB/s, because staging bounds its puts in flight. It was removed.

## Smaller changes

| Change, each by itself | Evidence, loaded |
|---|---|
| The prefetch's pages are replaced after 10 s, and after 3 s only once the kernel has taken one | Faulted MiB for each GiB: 296, then 99. The owner: 3.14, then 2.75. Two merges each, with 12 s. Not tried under memory pressure |
| A writer that waits for both paths does not describe its next stripe, and the description counts only the failure domains that matter | With 48 holders, that was 0.48 of the 5.2 in the owner's profile. Profiles with nine holders had hidden it |
| The check for evicted pages asks `cachestat` about 2 MiB, and calls `mincore` only if a page is missing | It made 20,000 calls a second. Its threads had 7 to 10% of the nodes' CPU time on 500 machines, which includes their other work |
| A session's incompressible chunks keep the compressor's back-off, up to 1 MiB | The attempts were 0.10 to 0.21 in the profile |
| One XOR pass for stripes of four to seven chunks | The separate passes were 0.20 in the profile; one pass over eight chunks is 0.09 |

The last four were not timed by themselves afterwards.

## On 50 machines

One run of `quarter-peak-50` for each build, at the same time on interleaved machines. The builds after b2804940 have other work too, and lack the first two of the smaller changes.
Costs are the node's, in samples of 3 s in which the host withheld under 0.5 cores, and in brackets over one core.

| | b2804940 | With batches of gets (75841f93) | And batches of puts to congested holders |
|---|---|---|---|
| Slowest 1%, s | 306 | 320, with one owner that lost 2.4 cores | 287 |
| An owner's merge | 2.88 (4.45) | 2.82 (4.58) | 2.72 (3.95) |
| An owner's unthrottled write | 4.68 (6.62) | 4.68 (6.28) | 4.55 (5.37) |
| Lenders, for each spilled GiB | 8.9 | 8.3 | 7.3 |

Two more builds without the batches of puts cost lenders 7.7, and took 284 and 285 s. So those batches save lenders about 0.4, and the times do not separate the builds.
They join a put to a congested holder's batch, and size a slow owner's batch by its window. In the simulator, a holder then gets 1.7 puts at a time instead of 1.06; the slowest tasks
took 67.1 and 70.3 s against 67.5 and 69.1.

**The merge gained 2 to 6%, not a quarter.** Those owners have memory for three chunks of each run, so by the budget's formula the rule of four chunks started every get at once.
The 200 ms were added for that. In a simulated merge of 200 runs with such a budget, 8,000 gets were 7,836 batches before, and are under 4,000 now. With 48 holders that each pause for a tenth of
the time, three merges took 21.1 s against 21.6 for pauses of 10 ms, 22.1 against 22.6 for 30 ms, and 24.1 against 23.6 for 80 ms. **That change has not run on separate machines.**

## Built and dropped

| Option | Measured | Why not |
|---|---|---|
| Copy prefetched chunks to slabs of 2 MiB, with one `MADV_FREE` each | Quiet: 2.46 (2.22 to 2.56), against 2.27 (2.02 to 2.47) | The pages are dear, not the calls, and the copy is extra |
| The same with huge pages | Quiet: 1.95 (1.78 to 2.79) | The worst runs were the slowest of all variants, probably from memory that the host had to supply. A full worker would also compact memory on a network thread |
| The client sends its read-ahead in batches of a quarter of it, and the node answers in MiB | Loaded: the task woke 20 to 40% less. 1,356 against 1,289 MiB/s on free cores, but 394 against 482 beside two busy loops on each core | Busy cores matter more |
| A scheduler slice of 0.5 ms for the node (`sched_setattr`) | Beside busy loops: 264 against 222 MiB/s in one series, and 267 against 296 in another | Noise |
| `memcpy` instead of C1's `Unsafe.copyMemory` | 0.059 against 0.063 from cold memory, and 0.037 against 0.057 to it | A truncated file would crash the JVM |
| C2, in the first 10 GiB | Loaded: the owner 2.07 against 2.02, and holders 7.45 against 2.84 | Compilation, as before |

A wrong guess: that the task's 8 MiB of buffers limit a starved merge. With real-time threads taking 75% of the owner's cores in bursts of 15 ms, 64 MiB of buffers gave 195, 205 and 261 MiB/s,
and 8 MiB gave 227, 212 and 269 (quiet). b2804940 gave 227, 194 and 248. Beside two ordinary busy loops on each core, 64 MiB did give 344 against 296 (loaded).

## What stands in the way

The targets of 3 core-seconds for a write and a read together, and of 3 and 5 GiB/s for one task, are still missed. In an owner's merge, copies, the cipher and the
socket are about a third of the profile. `madvise` and page faults are a seventh, Java code is 40%, and no method of it has over 3%.

With the benchmark's present 8 MiB of client buffers, `wide-merge` took 46 s for 2,000 runs at b2804940 and 50 s afterwards, against 4 to 6 s for 1,000 (loaded, one run each). The probable cause is
that over 1,792 streams cannot each keep a page, which also turns off the client's unmapped segments. That was [fixed later](wide-merges.md#more-streams-than-pages).

Beside busy loops, no thread is saturated, but each waits for a core twice as long as it runs. A thread that is preempted while it runs the core executor stops all others;
by the threads' shares, that executor is then occupied for about 60% of the time. Serving the rest of a prefetched chunk from the client's event loop would take about a third of
that work away. It was not built, nor were gets that bypass a holder's core executor.
