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
  44% beside local spills. The cost when all disks are contended and memory is full was not measured.
- **Sharing scarce memory** is first come, first served. Each owner uses its own disk backing first, which leaves the
  lenders' backing to the spills that grow largest. No alternative was built. Giving memory to the largest spills needs
  their sizes in advance. Letting a few tasks finish entirely in memory would reuse it, but only the lender-backed part
  can be shared, which bounds the gain at an estimated 17%.
