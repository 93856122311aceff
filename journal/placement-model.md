# One comparison of costs

This replaces the rules in tier-overflow.md.

## Problem

`TierPolicy` and `DestinationSelector` each chose a tier, by ratios that had been tuned one scenario at a time. They ignored
reading back, which at the peak is half of the time, and they excluded every disk that another job used.

## First model

A task writes S bytes, x of them to its own disk at rate d and the rest to holders at rate r. Its merge reads both at once:

    T = (S - x) / r + max(x / d, (S - x) / link)

While the second term of the maximum is the larger, a local byte costs nothing. After that it saves 1/r and costs 1/d, so it
pays only if d > r. cb174c9 applied this as boolean rules, which had three faults:

- A chunk got a clean copy only once the own disk was the last to finish reading. At the peak the bytes without one took
  disk time that other tasks were waiting for.
- A contended local disk always lost to remote memory, even behind a link of an eighth of its rate (`shapes` seed 9206).
- `PlacementState`, `DestinationSelector` and `HolderChooser` then chose the tier again.

## Costs

Each choice now has a cost for each byte: the wait for its path, the growth of the maximum above, and a price for disk time.

- **The price of an idle disk is 0.1.** Between 0.06 and 0.13, a disk of an eighth of the link's rate supplements a full
  link, and a slow writer spares it.
- **The price of a busy disk is 0.5**, also for the own disk while the holders are congested, since it could serve others.
  It applies only if the link is over twice as fast as the disk. Otherwise sparing the disk slows the task.
- **A link below two thirds of the disks' rate counts as slower still.** The model had a 100 Mbit/s link carry a fifth of a
  merge beside a fast disk, with no slack for 140 KiB of prefetch for each run.
- **Holders have one cost too**: their congestion, plus 30 points for a later read from disk. The draw is among those within
  20 points of the lowest. That replaces the separate choices of immediate memory and of queues.

| | cb174c9 | Costs | With the last two rules for slow links |
|---|---|---|---|
| Simulated `peak`, equal shares | 34.1 s | 29.6 s | |
| `shapes` 9205: slowest tasks; worst task | Worst 0.09x | 0.81x; 0.02x | 0.84x; 0.36x (70 ms against 20) |
| `shapes` 9206 | 0.5x | 1.10x; 0.72x | 1.21x; 0.80x |

One run each. In 9205 everything fits in local memory, so placement has little left to decide: the node may keep fewer
unwritten bytes than a local file, and 4 KiB reads pass through it. In 9206 two tasks share a disk, and the earlier one
gains what the later one loses.

## Fast disks

Reduced `fast-disk`, one run each; local files take 5.4 to 5.6 s (mean task 2.7 to 3.0 s). Owners measured about half their
disks' rate, so the link seemed faster, and clean copies doubled the CPU time. A local chunk now gets a clean copy only if
the link is over twice as fast as the disk.

| | Slowest (mean), s | Network bytes for each byte | CPU s/GiB |
|---|---|---|---|
| cb174c9, 8-core VM | 5.06 (3.3) | 0.41 | 18 |
| Costs, VM | 11.4 (7.6), 10.2 (6.9) | 1.14, 1.01 | 43, 39 |
| With that rule, VM | 9.5 (6.7) | 0.74 | 36 |
| With that rule, 32 cores | 5.0 (2.9); worst task 0.42x | 0.76 | 31 |

Most of the remaining CPU time came from a warm-up that the short circuit kept from the nodes; see node-cpu.md.

## Not done

- The constants are not halved. Choosing paths and holders has 6 where it had 5, and the order adds 2. The working set's 11
  and those of timeouts are unchanged.
- No placement keeps consecutive stripes on the same holders.
- Nothing moves a waiting task's chunks from its disk to memory that has become free.
