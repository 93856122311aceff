# A lost machine and a lost rack at the peak, on 48 machines

**Questions.** Does every task of `rack-peak` end with correct bytes if a lender is destroyed and a whole rack is then cut off (P1, P8)? How long are stripes
degraded, and how long is the longest call? One machine cannot answer them: a namespace has no kernel of its own, and its scaled repairs last seconds.

**Answer.** All 24 tasks ended with correct bytes, and no call failed. But the faults cost far more than the aims of 15%, 1 s for a call and 30 s for the repair.

## Method

One run of commit b2804940 on virtual machines with 4 cores, as in [the other runs](time-table-50-machines.md#method). The hosts were quiet: they withheld 0.15 cores of the mean machine.
A lender that is also a seed was destroyed at 64 s. Once no stripe was degraded, at 118 s, the fifth rack was cut off until the end. Its eight lenders had lent 32 GiB, of which 21 GiB were
clean copies. The network has no rack uplinks, and no run without faults was made beside it. The report is that of the 47 machines that were left.

| | |
|---|---|
| Slowest 1%; mean task, s | **492**; 349 |
| The limit: with all 48 machines; with the 39 that remained, s | 150; 183 |
| End of writing: half, 90%, last, s | 144, 338, 364 |
| End of the task: half, 90%, last, s | 399, 492, 498 |
| Length of the merge: half, 90%, longest, s | 155, 263, 286 |
| Longest call, s | 6.0; over 3 s in 16 tasks |
| No degraded stripe, after the machine's loss | 48 s |
| The same after the rack's loss: half of the 20 running tasks, the last | 66 s, **192 s** |
| For each spilled byte: fetched, rebuilt, read from disks | 1.21, 0.05, 0.36 |

Without faults, `quarter-peak-50` takes 1.7 times its limit. That ratio would give 255 s here, and 310 s on the remaining machines.

## Where the time goes

| Seconds | Degraded stripes at the start | MiB/s: append, read, fetched | A lender's disk, MiB/s: write, read | An owner's | Main waits |
|---|---|---|---|---|---|
| 45 to 60 | 0 | 1385, 713, 611 | 36, 0 | 34, 0 | turn |
| 75 to 90 | 10,374 | 1157, 467, 1221 | 30, 4 | 31, 3 | turn |
| 105 to 120 | 358 | 1263, 563, 609 | 35, 0 | 31, 3 | turn |
| 135 to 150 | 44,440 | 615, 288, 1048 | 26, 5 | 22, 8 | turn, local disk |
| 210 to 225 | 9,568 | 642, 436, 814 | 20, 7 | 20, 8 | local disk, turn |
| 300 to 315 | 136 | 306, 589, 612 | 11, 12 | 10, 9 | holder disk, local disk |
| 375 to 390 | 0 | 0, 688, 682 | 12, 11 | 0, 6 | holder disk |

- **The machine's loss cost little.** The rates were back after 45 s.
- **After the rack's loss, merges are slow again, as before their redesign.** Those that began between 100 and 145 s took 185 to 286 s instead of about 45. Tasks went on writing at 600 to
  750 MiB/s meanwhile, and the lenders' disks stayed fully busy at 60 to 80% of their rate until 420 s. The pool never passed 79% of its limit, and half of it held clean copies.
  The probable first cause is that the lost clean copies and the repairs sent reads to disks; the counters do not separate the two.
- **A rack without tasks is underused.** Before any fault, its disks were 35 to 55% busy while over half of the tasks waited for their turn. A stripe can put only one member there.

## Second run: repairs that evict nothing

**Question.** Holders took a repair's reads for a task's, and evicted those chunks. Do the merges keep their speed after the rack's loss without that, and with announced repairs?

**Answer.** Partly: 416 s instead of 492 s, again with correct bytes. The lenders' disks recover, but the owners' do not, and the repair is as slow as before.

The build is 75841f93 with those two changes, which are now b8dea412 and 6d9fad3b. It ran once, on other machines, whose hosts withheld 0.3 to 0.5 cores. The lender was destroyed at 67 s. Its repair took longer, so the rack was
cut off at 143 s instead of 118 s. That and the other changes since b2804940 may account for part of the gain.

| | First run | Second run |
|---|---|---|
| Slowest 1%; mean task, s | 492; 349 | **416**; 292 |
| End of writing: half, 90%, last, s | 144, 338, 364 | 208, 265, 276 |
| Length of the merge: half, 90%, longest, s | 155, 263, 286 | 129, 173, 233 |
| Longest call, s | 6.0 | 4.9 |
| No degraded stripe: after the machine's loss; after the rack's, s | 48; 192 | 69; 176 |
| For each spilled byte: evicted; read from lenders' disks; from owners' | 0.27; 0.15; 0.21 | 0.14; 0.05; 0.20 |

### What stands in the way

- **Merges wait for their own disks.** From 255 to 375 s, these are 78 to 99% busy and read 11 to 14 MiB/s of their 37.5. The probable cause is that the rack took 22 GiB of clean copies with it, which were not made again.
- **The repair stores 250 to 470 chunks a second** in the whole cluster, for 41,000 degraded stripes. The links are mostly idle meanwhile, and all disks are busy.
