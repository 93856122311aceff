# Drains at the peak

## Problem

With a tenth of the workers drained and restarted at the peak, tasks took 19% longer and one call took 3.9 s. On 120 workers it took 6.8 s.

A drain set the lender's memory limit to 0, as a reclaim does. The lender then wrote every lent chunk urgently, while their owners
moved the same chunks away. Both those moves and the tasks' reads waited for that disk.

## Decision

A drain stops admitting at once, but evicts only if lent memory has not fallen for 1 s, or after half of `disk.backing-time`. The first
limit keeps P3's 2 s when an owner is down or has no destination. The second leaves the disks their whole backing time within P3's 120 s.

Simulated `peak` with hints on 30 workers, one seed. The fault comes after 6 s. A drain takes three of the twelve lenders, which
restart for 5 s once they are empty. The other faults take the fullest lender.

| Fault | Slowest 1%, s | Mean task, s | Longest call, s | Longest drain, s |
|---|---|---|---|---|
| None | 27.4 | 19.8 | 0.3 | |
| Drain that evicts at once | 32.5 | 25.2 | 3.9 | 10.8 |
| Drain | 30.0 | 22.0 | 0.6 | 1.2 |
| Drain after 14 s | 30.9 | 21.9 | 0.6 | 3.8 |
| Kill | 31.8 | 22.8 | 0.9 | |
| Reclaim | 30.8 | 21.8 | 2.1 | |
| Reclaim, and readers rebuild that lender's chunks | 31.9 | 22.8 | 1.8 | |

The last row was not committed: it moves the reads to the disks that have the parity, and gains nothing.

## Moving clean copies

A drain dropped the lender's clean copies, and each then cost its merge a seek on the owner's disk. `CleanCopyMover` now sends them to other lenders, which takes
only link time, and the drain waits for that while it advances. The shortened `quarter-peak` on 20 simulated workers, two of which drain and restart, one seed:

| Variant | Slowest, s | Mean merge, s | Disk reads for each byte | Longest call, s |
|---|---|---|---|---|
| No fault | 32.4 | 5.7 | 0.02 | 0.4 |
| Drain | 37.8 | 7.5 | 0.09 | 0.7 |
| **The owners move the clean copies** | 35.9 | 5.8 | 0.03 | 0.7 |
| The same, and twice as long before evictions | 35.6 | 5.8 | 0.03 | 0.9 |
| Both restart at once without a drain | 45.3 | 15.4 | 0.20 | 6.1 |

In the last row, stripes lack two members for 5 s. In `small-peak`, whose memory is full, the moved chunks displace other clean copies, and
nothing is gained: 18.3 s against 18.0 s before and 14.0 s without a fault (means of three seeds).

[Faults at the peak](faults-at-the-peak.md) has the current figures and their limits.

## What remained after the first decision

A drain still costs 9 to 13%. Its chunks cross the links twice more, and a quarter of the lenders' disks are away for 6 to 9 s of a peak that is limited by disks.
A restart without a drain keeps the chunks in the page cache, and cost 3% on an earlier core. A reclaim's longest call is 1.8 s above that without a fault; the goal is 1 s.
