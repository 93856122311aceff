# From 20 to 1,000 real nodes

**Problem.** The simulator shows flat per-node costs, but has no TLS handshakes, JIT compiler or shared links.
docs/scaling.md has the current results. This entry has what went wrong on the way, and the next limits. The first runs
with 1,000 nodes used the core of 8688800 (the first two, that of 81539e7); the smaller ones used earlier builds.

## Coordination between hosts

Hosts share only a start time, so the benchmark needs no agent or remote shell. The price is that a late host spoils a run,
which it reports as an error. A merge refuses missing hosts, and a run with an error has no speedup.

| Run of `scale`, 1,000 nodes | Slowest three | Mean task MiB/s | Busiest lender | New connections | Hedged puts | To local disk |
|---|---|---|---|---|---|---|
| Discarded: all hosts late, by unequal times, directly after the warm-up | 9.5 s | 43 | 3.82 | 450 | 86 | 10% |
| Discarded: the largest task's host 20 s late | 10.8 s | 31 | 2.75 | 18,900 | 6,135 | 22% |
| Valid | 11.0 s | 33 | 2.09 | 13,800 | 2,108 | 20% |

The lender ratios of the discarded runs include other hosts' warm-up. For the same reason, the first 20-node run counted 3.5
network bytes for each spilled byte; counters now start at the common start time.

## The baseline was unfair

The largest baseline task wrote 762 MiB in 48 s, but read it in 114 s. Loop devices had a read-ahead of 2.5 MiB, and a merge
of 20 runs thrashed the scaled page cache of 34 MiB. With 128 KiB (af91392) the task takes 97.8 s, where the disk alone needs
97.1 s. That lowered the speedup from 7.9x to 5.8x.

## A first fault run on 100 nodes failed

The checker reported that one reclaim had not started after 2.2 s. The record was written before the JVM of
`spongepool reclaim` started, on a machine where another benchmark overlapped by mistake. The node's log shows the request
arriving after 2.23 s and eviction starting 6 ms later. We kept the same recording for 1,000 nodes, where all 70 reclaims
passed. The command's start-up time still adds to the delay that an operator sees.

## Limits that these runs showed

1. **Uneven lenders.** The busiest lenders were all in the largest task's rack. Owners prefer the own-rack half of their
   working set, and an active set replaces one member in 10 s. Replacing members by their fill level should even this out.
2. **Cold working sets.** An idle owner keeps rotating its set, so a spill starts with about 46 TLS handshakes. The first
   row above had warm connections, but its starts were also staggered, so it bounds the possible gain from above.
3. **Connections when memory is full.** From 96% full, connections rose from 45 to 155 for each node in 100 s, and fell only
   when memory was freed. A sampled lender with one free chunk displaces a full member.
4. **The JIT compiler.** With 100 nodes at 9 MiB/s for each lender, the C2 thread still took half of a lender's CPU time
   after a minute of load, the network threads 38% and the payload threads 7%. CPU time per GiB was 57 core-seconds in
   `scale` and 24 over the ten minutes of `scale-churn`. At saturation, without reads, it was 11.
   So compilation explains only part of the distance to the goal of 1.5; the rest was not profiled.

## Second series, with balanced working sets

`holder-choice.md` has the fix for the first limit. These are all runs of `scale` after it; none had an error.

| Nodes, commit | Slowest three | Mean task MiB/s | Busiest lender | New connections | Hedged puts | To local disk |
|---|---|---|---|---|---|---|
| 100, 391e690 | 12.2 s | 39.1 | 1.10 | 402 | 20 | 19% |
| | 11.8 s | 39.9 | 1.11 | 360 | 11 | 18% |
| | 12.0 s | 38.7 | 1.11 | 362 | 4 | 19% |
| 100, 4e8a718, a rehearsal with the class data archive | 11.3 s | 40.8 | 1.13 | | | |
| 1,000, 4e8a718 | 10.9 s | 38.8 | 1.37 | 1,486 | 80 | 20% |
| | 10.4 s | 37.8 | 1.44 | 5,874 | 78 | 21% |
| | 10.9 s | 37.7 | 1.39 | 5,758 | 66 | 21% |

The baseline took 63.3 s on 25 machines and 63.5 s on 250. One of the 250 machines lacked network links and was replaced
before the runs.

Hedged puts fell from 2,108 to under 100, and task throughput rose from 87% to 97% of that at 100 nodes. Other machines and
other commits lie between the two series, so the working set may not explain all of that. Cold connections (the second
limit) matter less than we guessed: the first run, which started 9 s sooner after its warm-up, opened a quarter as many and
gained under 3%. The third limit was not measured again.

## The tracker's idle CPU time

A tracker of 200 idle nodes took 6.7% of a core. We measured it again by thread, with 200 nodes on 25 machines that report
every second. About a minute after the start its network threads took 6.4 to 8.8%, and 40 s later 3.1 to 5.6%, with about
200 wake-ups a second in both periods. We take the fall for JIT compilation, and the rest for one wake-up and one TLS record
for each report; we did not profile methods. `Tracker` itself does one map update for a report and draws 40 samples a second,
so we left it alone. Fewer reports would make hints older, and `cluster.report-interval` already offers that trade.

## Version 0.2.0 on 1,000 nodes

The node of 0ba9d7b ran on 200 VMs with 5 cores, whose five nodes shared a link of 1 Gbit/s. The VM budget allowed one run of each scenario, in this
order, and one minute of `scale-churn` instead of ten. None had an error or a mismatch. The first two had uncapped links.

| Run | Slowest 1%, s | Mean, s | Longest call, s | Placements a second | Busiest lender | Core-s/GiB | Busy cores: median, busiest host |
|---|---|---|---|---|---|---|---|
| `scale-churn`, 60 s: 3,414 attempts, 353 killed | 3.4 | 0.39 | 1.0 | 19,879 | 1.14 | 31 | 42%, 94% |
| The same for 15 s, no compute limit, reading 1% | 4.6 | 1.55 | 1.0 | 60,379 | 1.23 | 17 | 68%, 94% |
| `scale` | 11.4 | 3.7 | 0.8 | 7,588 | 1.39 | 53 | 41%, 93% in the first 5 s |
| `scale-peak` | 32.6 | 18.6 | 2.2 | 14,196 | 1.17 | 41 | 62%, 92% |
| `scale-grow`, and a VM destroyed | 32.6 | 19.9 | 1.7 | 13,875 | 1.17 | 42 | 62%, 94% |

- **The peak is no longer limited by the disks here.** The busiest one worked for 24 s. The slowest tasks (33.9, 32.7 and 31.4 s) were not
  the largest, and two of them were also among the slowest in the saturated and the last run. So their hosts' cores or links set the time.
  A quarter of the bytes went to the owners' disks, and 14% were read from any disk.
- **The saturated placement rate fell from 130,900 to 60,400.** 0.1.0 wrote no chunk to disk. Now the lenders' disks were busy for 16 of the
  18 s, and 700 disks of 15 MiB/s write 42,000 chunks a second; the rest was freed before its write-back. That is the cost of P3.
- The paced rate fell from 26,500 because owners now keep 17% of the bytes in local memory, and because the divisor includes 8 s in which
  the last attempts ended. Mean resident memory of a node, every 10 s under load: 109.7, 111.0, 109.8, 110.4, 111.3 and 107.7 MiB.
  No chunk or session remained 7 s after the last attempt, when the benchmark first checks.
- Local files took 73.7 s for `scale` and 112.2 s for `scale-peak`, so the speedups are 6.4 and 3.4.
- In the last run, both faults came 10 s into the peak. Other processes had all idle memory of 70 lenders within 1.2 s, and nothing was killed.
- The destroyed VM had three lenders and two owners. Stripes were degraded for at most 7.5 s on any host, and its owners' chunks were gone
  60 s after the fault. Its result file was lost, so we renumbered the other 199 for `--merge`.

**A mistake in the baseline.** To save VM time we kept only 20 machines for local files, and chose the wrong ones: lenders have the first node
indexes, not owners. Their tasks of about 600 MiB took 88 to 89 s. The hosts with the largest tasks then ran on three new VMs: 112.1, 63.0 and
46.0 s for `scale`, and 113.7, 111.7 and 111.2 s for `scale-peak`. That is the same 6.7 to 6.8 MiB/s, which the emulated disk sets.

A rehearsal with 60 nodes of df61a35 on 12 VMs with 4 cores gave 12.6 s for `scale`, 25.7 s for `scale-peak` and 25.5 s for `scale-grow`.

## Version 0.3.0 on 1,000 nodes

**Question.** Do announced writes and reads, tenants' reports, racks and the order of tasks work with 1,000 real nodes, and how fast are
`scale-peak` and `scale-churn`? What do a tracker and a node cost? One machine with 32 cores cannot answer it: 1,000 idle nodes take 90 GiB
and 11 cores, and the peak kept about 600 cores busy. The simulator has no TLS handshakes, JIT compiler or kernel.

**Answer.** No run had an error or a mismatch, but **both targets are missed, and both figures are worse than 0.2.0's**. `scale-peak` took 59.0 s, a speedup of 1.9
where the target is 4.5. `scale-churn` placed 34,300 chunks a second, where the target is 60,400. The cores limited both runs: the hypervisors withheld up to 5.7 of a VM's 8.
**Announced writes were not tested**, since these scenarios give no size hints. A third run with hints had not ended when the VM budget for this question was spent. All tasks had one tenant.

One run of each with ae5bff45, on 100 VMs with 8 cores, seven lenders and three owners. `scale-churn` ran first, for 15 s, with no compute limit, reading 1%, on uncapped links. For `scale-peak`, a VM's link had
2 Gbit/s, which is the same rate for each node as before. Local files were not timed again.

| | `scale-peak`, 0.2.0 | 0.3.0 | `scale-churn`, 0.2.0 | 0.3.0 |
|---|---|---|---|---|
| Cores | 1,000 | 800 | 1,000 | 800 |
| Slowest 1%; mean task, s | 32.6; 18.6 | **59.0**; 24.0 | 4.6; 1.55 | 7.8; 2.13 |
| Longest call, s | 2.2 | 2.2 | 1.0 | 1.1 |
| Placements a second, until the last task's end | 14,196 | 7,775 | 60,379 | **34,329** |
| Busiest lender over the mean | 1.17 | 1.33 | 1.23 | 1.45 |
| Core-seconds for each GiB | 41 | 50 | 17 | 22 |
| Withheld cores of a VM, in the first 20 or 15 s: median, 90%, most | not recorded | 1.1, 3.4, 5.3 | not recorded | 1.7, 4.0, 5.7 |

### Where the time goes

The limit of `scale-peak` is 11.6 s. Writing ended at 13.6, 19.7 and 49.6 s for half, 90% and all of the tasks, and the tasks at 23.8, 33.1 and 65.4 s. So the tail is half of the run.
Until the 90% mark, the disks were 44 to 47% busy. Tasks were blocked by their own link (30%), a holder's link (22%), their node's CPU (21%), their disk (18%) and their turn (7%).
The five last tasks ran on VMs that lost 3.9 to 5.5 cores.

| Cores withheld from the task's VM | Under 0.5 | To 1 | To 2 | To 3 | More |
|---|---|---|---|---|---|
| `scale-peak`: VMs | 28 | 16 | 30 | 11 | 15 |
| Slowest three; mean task, s | 32.7; 20.5 | 30.4; 20.2 | 32.1; 22.5 | 35.0; 26.0 | 59.0; 35.9 |
| `scale-churn`: VMs | 13 | 16 | 30 | 21 | 20 |
| Placements a second for each VM | 611 | 604 | 517 | 395 | 233 |

- **Slow VMs also delay their rack**, whose owners place chunks on them. The three racks that lost 0.9 to 1.1 cores on average have slowest tasks of 26.5 to 27.8 s, and means of 18.9 to 20.0 s.
  That is no better than 0.2.0's mean, so the run shows no gain either.
- **The placement rate includes a tail.** The attempts stop starting at 15 s, and the last ended at 22 s on a slow VM. In proportion to the appended bytes, the first 15 s had 46,900 a second.
  The lenders' disks were then 91% busy, at 77% of their rate, so faster cores alone would probably not restore 60,400. No control ran on these VMs; **a regression is not excluded**.
- **Connections to overloaded VMs failed** 213 times in `scale-peak`, 121 of them on the 15 slowest. The logs that we kept show TCP timeouts and payloads that stalled for 5 s. Owners hedged 5.5% of their puts, rebuilt 1% of the bytes and repaired
  101 chunks; stripes were degraded for at most 14 s. One payload socket was refused for an unknown token, whose cause we did not find.
- Of 2,089 attempts in `scale-churn`, 192 were killed, and the nodes ended exactly as many sessions. No chunk remained after either run.

**A wrong guess.** A rehearsal with 30 nodes on three such VMs took 22.2 s for `scale-peak` and placed 566 chunks a second for each VM, with half of the cores idle. We took that for enough slack.
But the slowest 1% of 300 tasks runs on the worst of 100 VMs, and a withheld core stalls its threads even while other cores are idle. The runs also took 95 to 140 s instead of 75, which cost us the third.

### A tracker's and a node's cost

docs/scaling.md has the table. The trackers were also lenders. An idle tracker took 5.5 to 9.8% of a core, against 3.9 to 8.8% for 0.1.0, and 16 to 23% with a report every second.
For the first minute after the start, a tracker had up to 2,006 connections, which fell to about 1,030 after the idle timeout. An owner had up to 339, where 0.1.0 had 119. Two nodes that exchange chunks now use two sockets.
