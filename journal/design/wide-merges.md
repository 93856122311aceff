# The node's buffers in wide merges

**Problem.** 1,000 MiB from remote memory took 2.1 s as 100 runs, 21 s as 2,000 and over 75 s as 5,000. A merge reads its
runs in turn, so once the cache was full, LRU evicted the range that was needed next. Prefetch of unread files stopped at
a quarter of the buffer, and a small task's reads queued behind a large task's prefetch.

## Shares

Nothing is evicted to make room. Prefetch stays within a file's share, and a read that misses uses a reserve and is not kept.

| Rule | Why |
|---|---|
| 3/8 of the capacity is divided by session, then by file; 3/8 by file | A narrow merge keeps a deep queue beside a wide one, and the shares still add up |
| 1/4 goes by recently read bytes | Runs with disjoint keys are read one at a time while all are open |
| While a merge opens its runs, the session's file count stands for its width | The first runs would take what the last ones need |
| Under 64 KiB, a share is one transfer of whole requests | Halves would double the messages, and the file is not read again for a whole round |
| A share under one request gets one, first come first served | The hit rate then falls gradually with the width |
| After a refusal, files lose what exceeds twice their share | Otherwise a stalled reader keeps the buffer |
| An idle file expires only with its session, or after 8 capacities of other reads | In a slow merge every file is idle for over 10 s |

`MergeTest` in the simulator has an eighth of the default buffer and no CPU cost. There, 120 MiB take 0.31 s as 12 runs, and
0.32, 0.30 and 0.30 s as 125, 1,250 and 2,500, with each byte fetched once. Three merges at once take at most 1.3 times as
long as one, and fetch 1.02 times their bytes. Behind a large task on disks, a small one reads its file in 33 ms.

**Failed.** Without a reserve for next requests, a merge beside a stalled reader took 1.9 s instead of 0.9 s: the files that
came first filled the cache, and the others missed on every read. That version also took the unread files for the width,
which is wrong on a second pass. The two were fixed together.

## Local memory

Chunks in the owner's page cache were read request by request, each with a thread hop, an `open` and a `pread`, and every
file of a chunk or more had a segment file of its own. 1,024 runs of 1 MiB with half the client's memory, three turns at a
load average of 300 to 600; each row adds to the one before.

| Change | Owner core-s to write | To merge |
|---|---|---|
| None | 5.3, 2.9, 2.4 | 7.1, 4.6, 4.4 |
| Prefetch for requests under 32 KiB | 5.1, 3.2, 2.4 | 4.4, 3.6, 3.0 |
| A file's first two chunks share a segment with other files | 3.5, 2.3, 1.9 | 4.0, 2.7, 2.6 |

With requests of 16 KiB and a share of 48 KiB, prefetch gained nothing (3.7 and 2.6 against 4.1 and 2.9).

## The cost of a message

With each byte fetched once, 10,000 runs are 130,000 gets of 8 KiB and 250,000 reads, and CPU is the limit. Real nodes, 500
MiB as 5,000 runs with half the default buffer, 6 holders, a load average of 60 to 110; three turns, of which the first is
cold. Each row adds to the one before.

| Change | Owner core-s | Holders core-s | Wake-ups, thousands |
|---|---|---|---|
| Shares only | 9.9, 7.2, 7.1 | 13.9, 5.9, 5.9 | 67, 49, 53 |
| Timers share deadlines | 9.9, 6.9, 6.2 | 14.6, 5.5, 5.0 | 59, 42, 47 |
| Payloads up to 32 KiB share records | 10.5, 7.0, 5.8 | 11.8, 5.9, 4.8 | 64, 45, 53 |
| Prefetches leave in batches | 9.2, 5.4, 6.2 | 10.6, 4.4, 5.0 | 41, 30, 39 |
| Chunks in the page cache, and a client that reads ahead by the first call's length | 7.2, 4.5, 4.6 | 13.7, 6.8, 6.3 | 48, 42, 34 |
| Cached reads share a thread hop and an `open` (one turn lost to a reconnection) | 7.6, 4.3 | 13.6, 4.9 | 42, 28 |

Wrong guess: that these costs set the elapsed time, which stayed near 5 s through the first four rows. Half of it was the
first pass over the runs: a call of 4,099 bytes needs two blocks, and the client had requested one.

**The goal of twice the time of 100 runs is missed on real nodes.** The last row reads in 2.8 s, and 50 runs in 0.6 to 0.8 s.
The profile is flat, at about 20 us of the owner for each read or get on this loaded machine. What would help is fewer
messages, which takes more buffer for each run.

## Round trips, not messages

After the short circuit, 10,000 runs took 12.5 s. The guess was again the cost of each message. Timing each pass over the runs
showed **serial round trips** instead: the first pass took most of the time, since the client no longer read unread files ahead.

One owner and ten holders on a quiet 8-core VM; seconds to read 10,000 runs that are started and read in a fixed order, in two
consecutive rounds of one run. Each row adds to the one before.

| Change | Seconds | Context switches, thousands |
|---|---|---|
| e8b69d9 | 14.4, 16.4 | 512, 525 |
| `HeadPrefetcher` requests the next runs' first bytes | 6.4, 6.3 | 254, 241 |
| A peer event loop is woken after the queued core tasks | 5.7, 6.2 | 228, 226 |
| C1 only; the host withheld 5 and 11 core-seconds | 8.0, 10.5 | 233, 238 |
| Cached reads without a disk thread | 7.1, 6.9 | 228, 233 |
| Read-ahead leaves a page for every run that has yet to start | 4.6, 4.2 | 134, 138 |
| Not kept: an initial heap of 256 MiB, which an idle node would keep | 3.9, 3.1 | 136, 147 |

Before the reserve, the first runs' read-ahead and the last runs' current pages together exceeded the limit, so the second and
third pass had 15,000 misses.

**None of that helped `wide-merge`, which still took 13.4 s.** It opens all runs first, and its heap reads them in another order in
each pass. The current pages of 10,000 runs take 39 of the 48 MiB that reads could use, and a run without a second page waits
for the node. For a random order that is about 4,300 misses in each pass, and 1,300 with 60 MiB. Merges of over 6,144 streams now
get up to 15/16 of the client's memory, and the next run took 7.7 s. With C2 that version took 8.8 s, and with a larger young
generation and earlier promotion 8.0 s.

**The 7.7 s did not repeat.** Two alternating runs each, in seconds, show no gain at 10,000 runs outside the VM's drift:

| Runs | e8b69d9 | 3eb7d6c |
|---|---|---|
| 100 | 3.3, 2.4 | 2.3, 2.2 |
| 2,000 | 6.4, 4.3 | 4.0, 3.8 |
| 10,000 | 12.7, 9.5 | 10.2, 10.1 |

**Twice the time of 100 runs is still missed.** What remains is about 1.7 s to write the small files, 1.2 s of the owner's
collector, the misses, which were not counted in that order, and the core executor's work for 250,000 reads.

Without lenders, 5,000 runs were timed once on a disk eight times as fast (1 ms, 1,200 MiB/s). Local files took 51.3 s with 40,300
seeks, and Spongepool 43.3 s with 39,300. At the real rate that would be about 350 s for both, which does not explain the earlier
run of over 850 s. [Its cause](#idle-timeouts-in-a-merge-from-disk) was found later.

## Read-ahead outside the task's memory

At 64dab70, 10,000 runs took 2.7 s to write and 7.6 s to read, against 1.1 and 0.8 s for 100 runs. A run was 2 puts of 105 KB
(a mirror), 26 reads of 4 KiB and 13 gets of 8 KiB. While reading, the core executor was busy for about 60% of the time and the
collector for 20%. The task has 1.5 pages for each run, so its reads cannot be longer, and many wait for a round trip.

Above 6,144 streams, `UnmappedSegmentPool` now gives each a range of 16 KiB in the node's shared memory, which the task reads with
`pread`. A mapping would count toward the task's resident size. The node truncates these files when it frees them, because a child
process can inherit the descriptors. The scenario's owner grants 96 MiB, so 4,000 of the runs keep reads of 4 KiB.

Seconds to read 10,000 runs on a quiet 8-core VM, one run each. The VM drifts by a tenth, so smaller differences mean little.

| Variant | Seconds | Outcome |
|---|---|---|
| 64dab70 | 7.6, 8.3 | |
| Unmapped ranges | 4.4 | Kept |
| With `client-buffer.size` of 1 GiB: 16 KiB for every run; 32 KiB without the node's prefetch | 4.0; 3.9 | So the read buffer is not lent to the segments |
| 16 KiB for every run without the node's prefetch; and with first ranges of different lengths | 4.0; 3.9 | No gain from spreading the refills over the passes |
| The first of those with an initial heap of 256 MiB | 3.4 | Not kept, as before |
| Waking a peer event loop after 12 frames | 5.0, at 39 core-seconds against 34 | Wrong guess: that the stages ran in turn. Smaller batches only cost CPU |
| That, with staggered ranges and prefetch batches of 128; and with `NewRatio=1`; or with ranges of 8 KiB | 4.7; 4.9; 4.9 | Not kept |
| Requesting one segment at a time; 16 | 5.1; 4.5 | 16 kept |
| Unmapped ranges for 2,000 runs; 5,000; 5,000 with ranges cut to fit the grant | 2.1; 3.5; 3.5 | No gain over 2.1 and 3.6, hence the threshold |

**The owner was killed for lack of memory** in one run of the last variant, since the segments added to a full read cache. Requests
of such a merge now carry `RANDOM`, so the segments replace the cache. That fetches 1.08 times the bytes, because a session's first
files have blocks longer than a range. A file with eight consecutive requests is still prefetched.

Three alternating runs of `wide-merge`, in seconds. The new build also had a change to `RegionPool` that was dropped unmeasured.

| | 64dab70 | After |
|---|---|---|
| 100 runs | 1.8, 1.8, 1.8 | 1.9, 1.8, 1.8 |
| 5,000 | 5.9, 5.8, 5.7 | 6.2, 6.1, 5.7 |
| 10,000 | 9.3, 10.2, 10.4 | 7.1, 7.9, 7.0 |
| The owner's peak resident MiB, with 512 MiB of headroom | 492, 485, 493 | 480, 495, 488 |

**Twice the time of 100 runs is still missed: it is four times.** The link needs 2.5 s for mirrored files, and writing takes 2.5 to
2.9 s. The task's own calls take 1.5 s even when none waits. The nodes use 36 core-seconds in both versions, against 11 for 100 runs, with
a flat profile: the gain is in the task's waits. Stripes across files would halve the bytes written. Wide merges from disks were not timed again.

**Open: the owner uses nearly all of that headroom, before and after.** `RegionPool` keeps up to 256 MiB of idle buffers, and a merge needs
other sizes than its writes. Unmapping idle regions above 32 MiB for each new mapping was tried in three alternating runs, the first
while the VM was slow. It was not kept, since its cost at the peak was not measured.

| | As committed | With the unmapping |
|---|---|---|
| Peak resident MiB | 448, 481, 483 | 407, 408, 460 |
| 100 runs, s | 2.3, 1.8, 1.8 | 2.7, 2.0, 1.9 |
| 10,000 runs, s | 9.4, 8.1, 8.0 | 14.5, 8.6, 7.5 |

## Idle timeouts in a merge from disk

Without lenders, 5,000 runs took 364 s on local files. 4967fce was stopped after 1,570 s. In one interval of 20 s its disk read 168 MB, the node
fetched 26 MB and the task got 10 MB, so a seek delivered 4 KiB. The read buffer was nearly empty.

One round of prefetch is 4,000 seeks, or over 30 s. The task waits behind it and sends no request, so after 10 s the node took it for
idle and discarded what it had fetched. The disk's read-ahead windows expired after 30 s in the same way. The run on a faster disk had hidden both,
because timeouts do not scale with the disk. Steps are cumulative, on 8-core VMs, with one run for each figure:

| Step | 5,000 runs, s |
|---|---|
| A session with a pending read is not idle | 448 |
| A window's timeout grows by 50 ms for each other window | 357 |
| A fixed minimum window of 32 KiB instead of 128. Not kept: 20% more seeks in a narrower simulated merge | 319 |
| A read at the end of an expired window gets a new one, and the minimum is 0.7, 1, 1.5 or 2 times an equal share of the budget | 256; 295; 278; 304 |
| **The same with one share, and such a window has at most 128 KiB**, since a random read can hit that offset too | 322, 280, 350 |

The last row's spread is as large as the differences between the factors, so they chose nothing. The simulator (`MergeTest`, 1,200 runs at an eighth of the size)
gave 13,158 seeks before, and 5,648, 6,626 and 7,887 with 1, 1.5 and 2 shares. Continuing only windows that were sequential themselves gave 7,009.
Continuing with the old minimum failed a read there: a load waited 30 s behind page faults, whose number the simulator does not limit.

An independent check found that the growing timeout kept 480 MiB of a stalled merge's windows cached 122 s after a reclaim, so it is now at most 90 s.
It also timed random reads on a scripted disk: four of six patterns took 4 to 10% longer, and two took 3 and 25% less. With that limit, 5,000 runs
took 248, 231 and 235 s on new VMs, alone and not as the end of a sweep, so the difference is no proven gain. Before the limit, `peak` took 35.3, 35.1 and 34.5 s,
against 35.5, 35.6 and 34.6 s for 4967fce.

The gain over local files is only 1.1x at 5,000 runs, against 2.3x at 1,000. The read buffer and the page cache together could hold about 65 KB
for each run, which would be 13,000 seeks, and the merge needs about 35,000. A call still waits up to 32 s, because an awaited read does not overtake prefetches.

## Read-ahead after a reclaim

**A merge that kept reading kept read-ahead on a lender after a reclaim.** With 9,000 runs, each read every 15 s, two lenders of 1 GiB
cached 325 and 428 MiB after 122 s, and 209 and 595 in a second run. The pages are clean, and no metric counts them as lent. The guess was that windows
from before the reclaim stay. 48c1d48 expired those at the age of 30 s. That worked on the scripted disk, but real lenders then cached 574 to 824 MiB in
two runs, so it was reverted. Probably the new windows exceed the budget, which limits the length of each and not their sum. The runs of `peak` for
that commit took 36 to 65 s, and 52 to 74 s for 4967fce, on a host that withheld CPU time. They show nothing.

That guess was only part of the cause. The budget is twice the dirty limit, or 30% of the available memory, and a reclaim does not lower
it. It also counted only unread bytes, allowed twice their sum, and gave minimum windows beyond that. Pages that were read stay until their slot or window ends.

`ReadAhead` now counts every range from its window's creation to its release. After a reclaim, new windows fit into three quarters of
`read-buffer.size`, and an excess is released, finished and long windows first. The last quarter is for requested ranges, which are always loaded. A window with a
pending read is not released, because that read would cache its pages again.

MiB by `fincore` on two real lenders, from 2 s after the reclaim, with 9,000 runs and a bound of 128 MiB. One run each:

| Merge | Before the reclaim | Most after it | Most in `read_ahead_bytes` |
|---|---|---|---|
| A pass every 15 s, as above; 8 samples in 122 s | 925, 925 | 94, 81 | 99 |
| A pass every second to the end; a sample every 3 s | 921, 928 | 98, 90; 0 at the end | 108 |
| The same, with 25 and 402 MiB lent at the reclaim | 924, 876 | 96, 93; 0 at the end | 110 |

The bound costs seeks. On the scripted disk, a merge of 20 runs takes under 10.6 s without it and 12.6 s with it. Dividing only half of the windows' part among the
readers, so that each could have two, took 14.6 s. So the bound does not apply to a lender that is merely full, or to an owner without a pool,
whose read-ahead replaces that of local files. A fall of the pool limit counts as a reclaim once it exceeds both half and the bound. When a process took 500 MiB
on each real lender, the pool limits fell from about 770 to 260 MiB. `read_ahead_bytes` then stayed within 100 MiB above them, and `fincore` counted at most 251 MiB.

The first version never released the window of a read that had timed out; dfc459d fixes that. A merge without lenders was timed only
[together with the new probe](disk-scheduler.md#the-measured-rate-on-busy-cores), and is 2 to 6% slower.

## More streams than pages

**Problem.** A default container has 8 MiB of client buffers, or 2,048 pages. Above 1,792 streams the unmapped ranges were turned off, because a stream that lost its page lost its ranges too.
Each call then waited for one or two round trips, and 2,000 runs took three to five times as long as 1,000.

With more streams than three quarters of the pages:

- A stream keeps its unmapped range until it has left it. Its page is only a copy, which `ReloadablePages` releases without a new request. The copies take at most half of the limit.
- A stream then has two ranges at a time, so their length follows what the node has granted. The first are one page each, because that grant is unknown until a refusal.
- A call of over 8 KiB is requested into an unmapped range when the previous call ends. Only then is it known whether the partly read block has a page or must be requested again.

Seconds for 1,000 MiB in calls of 4,099 bytes. Six holders, four cores of a machine at a load average of about 120, three alternating runs:

| Runs | b2804940 | 4561ef3f | After |
|---|---|---|---|
| 100 | 6.6, 5.5, 3.6 | 8.6, 5.4, 4.3 | 6.5, 6.2, 4.2 |
| 500 | 11.9, 7.0, 5.7 | 12.5, 8.9, 5.1 | 7.5, 11.2, 5.7 |
| 1,000 | | 17.5, 10.6, 7.4 | 10.7, 10.5, 7.9 |
| 2,000 | | 40.4, 31.8, 32.3 | 15.0, 13.8, 12.1 |
| 5,000 | | 174 (one run) | 21.7, 19.0, 13.9 |
| 10,000 | | Not run | 33.8, 30.2, 19.4 |

This spread cannot show whether 500 runs have [lost a tenth](get-batches.md#batches). On 8 cores of a quiet VM with twelve holders, one run of 2822e963 took 2.3, 4.7, 6.3, 9.0, 10.2 and 13.6 s for those
widths, and 7.0 s for 5,000 runs in calls of 64 KiB. Before, 5,000 runs took 136 s there. Each row below is one run on the loaded machine:

| Change, each by itself | Without | With |
|---|---|---|
| Ranges end at multiples of their length: bytes fetched for each byte of 2,000 runs | 1.72 | 1.32 |
| The third rule: 2,000; 5,000 runs in calls of 32 KiB, s | 19.4; 52.2 | 11.2; 16.9 |
| The first two rules without lenders: 1,000; 2,000; 5,000 runs, s | 73; 103; 592 | 71; **112**; 362 |
| Not kept: the node's prefetch beside the ranges. Core-seconds for each GiB of 2,000; 10,000 runs | 33; 49 | 38; 49 |

The node's prefetch fetched 1.01 times the bytes instead of 1.3, but saved no time and takes more of the owner's memory. Overlapping ranges, one for each stream, were not built: they would
send as many requests for 10,000 runs, fetch each byte twice, and break the disk's detection of sequential reads.

**10,000 runs still take six times as long as 100.** The scenario's node grants 96 MiB, which is two pages for each run, so each call is a request and a get. A task without shared memory keeps the old cliff.

**Open: one of two quiet sweeps ended with four errors, whose text was lost.** Its second task, with 500 runs, had fetched nothing. 4561ef3f gives the same four errors and figures with 280 MiB of headroom
instead of 512, where the kernel kills the owner at the start of that merge. The changes above do not apply to 500 streams. The suspect is the [idle regions](#read-ahead-outside-the-tasks-memory) of the task before.

**Open: `small` with 4,096 files of 1 MiB** took 6.2 and 6.5 s against 3.3 and 3.7 s on local files (loaded). The grant for own files ended after 69% of the bytes, so about 1,270 files went through the node. Their
calls of 64 KiB wait for it, because the partly read blocks leave little room for read-ahead. With the third rule from 769 streams on, reading took 2.5 and 2.4 s instead of 3.5 and 4.2 s, but the
whole spill 7.0 and 6.1 s. That one run proves no gain, so it was not kept. The warm-up of that scenario writes over 40 GB to the test machine's disk.
