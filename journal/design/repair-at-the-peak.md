# Repair at the peak

## Problem

In `rack-peak` on 48 machines, a lender was destroyed and a rack was cut off. The slowest tasks took 492 s, where 260 to 300 s were expected without faults.
Lenders read their disks for 100 s after the last repair, although their memory was never over 79% full.

A holder evicts a chunk that has been read once while its memory is scarce, which means three quarters full. It took a repair's gets for such reads.
A repair reads the whole stripe, so it sent up to seven unread chunks to disk for each one that it restored. Merges then held their memory for longer, which kept it scarce.

## Decision

A get says whether it is `retained`, and those do not count as reads. Repairs also announce their inputs 128 to 256 chunks ahead, since a disk reads far beyond an unannounced get.

Simulated `quarter-peak` with an eighth of its sizes and times, 25 workers in five racks, one seed:

| Variant | Slowest, s | Mean merge, s | Longest call, s | Disk reads for each byte | Degraded for, s |
|---|---|---|---|---|---|
| No fault | 31.8 | 5.8 | 0.6 | 0.02 | |
| A rack is lost after 12 s | 50.5 | 13.9 | 3.8 | 0.19 | 22 |
| Retained gets | 39.8 | 8.4 | 3.1 | 0.10 | 17 |
| And no repair from tasks' reads | 41.4 | 9.1 | 4.5 | 0.11 | 19 |
| Bound: no repair at all | 38.8 | 8.4 | 1.0 | 0.08 | |
| Retained gets, and 32 repairs announced | 39.5 | 8.1 | 1.0 | 0.09 | 18 |
| **The same with 256** | 39.2 | 8.2 | 1.8 | 0.09 | 18 |
| The same with 1,024 | 39.2 | 8.1 | 1.2 | 0.09 | 17 |

The announcements' gain is within the noise, apart from the longest call. Both changes together on the 48 machines, one run each. The builds differ in other changes too,
and the rack was cut off after 143 s instead of 118 s:

| | Before | After |
|---|---|---|
| Slowest 1%; mean task, s | 492; 349 | 416; 292 |
| Evicted; read from lenders' disks, for each byte | 0.27; 0.15 | 0.14; 0.05 |
| Longest call, s | 6.0 | 4.9 |
| Redundancy is back after the machine; the rack, s | 48; 192 | 69; 176 |

## What stands in the way

- **Repair is limited by its buffers.** Two owners that were examined restored at most 42 chunks a second, and fetched about 40 to 70 MiB/s of a link of 298. Their gets took 45 to 75 ms on average,
  and a repair holds a stripe of buffers until the slowest of seven has arrived. The 16 MiB for rebuilds give that rate if this takes 250 ms. That is an inference: the simulator, whose
  gets vary less, repairs at the link's rate. XORing each input on arrival would allow seven times as many repairs; it was not built.
- **Lost clean copies.** The rack held 21 GiB of them. Each costs its merge a seek, so those owners' disks deliver 13 MiB/s, and their merges take 120 to 230 s instead of 45 s.
  Making the copies again costs the same reads, but while the task still writes, and so holds no memory for longer. It was not tried.
