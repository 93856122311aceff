# Strict tier order against overflow

**Problem.** At the peak, disk backing limits memory to 30% of the bytes, so the disks decide the result.

One run each on an idle 32-core VM, except where two are listed.

| Scenario | Local disk | Strict order | Overflow (default) |
|---|---|---|---|
| `peak` | 96.9 s | 74.2 s (1.3x) | 37.8 s, 38.6 s (2.5x) |
| `fast-disk` | 4.75 s | 9.97 s (0.5x) | 4.36 s (1.1x) |

Strict order remains as `placement.strict-tier-order`, for operators who must keep spills off other workers' disks.

- **Why `peak` reaches 2.5x.** A node reports its disks as busy only while its own tasks saturate them, so the disks of
  owners that finish early become remote disks. Holders queue up to a second of disk puts instead of refusing them, which
  would waste the link. The 16.5 GB went 29% to remote memory, 40% to local disks and 31% to remote disks, and the write
  phase ran at the summed rate of the disks.
- **When to overflow.** Raising the threshold from 4 to 6 times the disk's rate, together with a larger read buffer, moved
  `fault` (pause) from 9.14 s to 8.93 s and did not help `peak`. 6 is kept; it still leaves the disk alone in `single`.
- **Cost to other jobs.** A disk that another job uses is skipped: in `busy-disk` that job kept 100% of its rate, against
  44% beside local spills.
- **Sharing scarce memory** is first come, first served. Each owner uses its own disk backing first, which leaves the
  lenders' backing to the spills that grow largest. No alternative was built. Giving memory to the largest spills needs
  their sizes in advance. Letting a few tasks finish entirely in memory would reuse it, but only the lender-backed part
  can be shared, which bounds the gain at an estimated 17%.

## When another job reads every disk

`busy-peak` measures this. One run each, on 14 cores at a load average of 100 to 440, so times are upper bounds. The small
runs had 4 owners with 100 to 200 MiB each, 3 lenders with 300 MiB in all, and no warm-up.

| Size | Store | Spill time | Kept rate on owners (delay) | Kept rate on lenders | Bytes on remote disks |
|---|---|---|---|---|---|
| Small | Local disk | 28.7 s | 72% (9.5 s) | 100% | |
| Small | Overflow | 23.7 s | 76% (7.1 s) | 100% | Under 0.05 GB |
| Small | Strict order | 26.3 s | 74% (8.0 s) | 100% | Under 0.05 GB |
| Full | Overflow | 175 s | 63% (66 s) | 75% | Under 0.05 GB |

Overflow avoided the contended remote disks, so the cost stayed on the owners' own. The full run is invalid as a measure
of that cost: jobs lost a quarter of their rate on disks that held no spills, which points to CPU starvation. The testbed limits reads and
writes separately, so a reading job competes only with the spills' reads; a real disk would also charge it for writes.
