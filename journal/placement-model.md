# One rule for the local and the remote path

This replaces the rules in tier-overflow.md.

## Problem

`TierPolicy` and `DestinationSelector` each chose a tier, by ratios that had been tuned one scenario at a time. They ignored
reading back, which at the peak is half of the time, and they excluded every disk that another job used.

## Model

A task writes S bytes, x of them to its own disk at rate d and the rest to holders at rate r. Its merge reads both at once:

    T = (S - x) / r + max(x / d, (S - x) / link)

While the second term of the maximum is the larger, a local byte costs nothing. After that it saves 1/r and costs 1/d, so it
pays only if d > r. The same holds with the paths exchanged. `PlacementPlanner` applies this to the measured rates and to the
session's bytes by tier. Two constants remain, both to spare disks: an idle local disk supplements remote memory only if it
adds an eighth, and it goes first only if it is four times as fast as the link.

Among holders, a put waits for the backlog over the disk's rate, and a put to disk counts 200 ms more for its later read.
Other jobs' I/O shows as a lower rate and a longer queue. A holder declares its disks busy only for its own tasks or a reclaim.

## Not done

- The choice between the paths and the choice of a holder are still two functions; only the first is pure.
- No placement keeps consecutive stripes on the same holders, so reading ahead on a holder's disk fetches chunks that are far
  apart in the file.
- Chunks are not stored compressed, so `peak-text` is no faster than `peak`.

The measurements are in pool-memory.md and clean-copies.md; the planner was not timed apart from the new pool.
