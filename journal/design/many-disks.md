# The peak on workers with 4 and 12 disks

**Problem.** With more disks, `peak` hardly gets faster, although its limit falls. One run for each figure at 4561ef3f, on a quiet machine with 32 cores:

| Disks of a worker | Spongepool, s | Striped local files, s | The limit, s | Main waits |
|---|---|---|---|---|
| 4 | 25.4; 30.3 on a busy host | 34.3 | 8.4 | Own disk 48%, node's CPU 40% |
| 12 | 27.8 | 28.1 | 5.0 | Node's CPU 49%, own disk 45% |

**Decision.** Nothing changed. No single cause dominates, and none of the attempts below gained more than a sixth. The manual has the figures.

## Where the time goes

Three owners and two lenders with 12 disks each, on eight cores of a loaded machine. Six runs took 17.6 to 18.7 s; the limit is 5.1 s.

1. **The first 3 to 5 s go to own files.** A task writes one file, so one disk of twelve, and samples of its threads show it in `balance_dirty_pages`.
   The testbed gives each disk a twelfth of the worker's dirty limit, 1.3 MiB here. A real kernel would give one busy disk more.
2. **Writing is bound by the node's CPU.** Disks are 20 to 45% busy, and links 10%. An owner spends 16 to 18 core-seconds for each GiB, since each chunk of 128 KiB
   goes to another disk, and gets its own copy, write-back and drop. Chunks have an eighth of their real size here, so a real worker has an eighth of those calls for each byte.
3. **The merge reads three quarters of the bytes from the own disks**, at 250 KiB for each seek and from about five disks at a time. That is 55 to 90 MiB/s, where
   [placement](placement-model.md) expects the sum of the write rates, 180 MiB/s. So it makes no clean copies, and two thirds of the lenders' memory stay unused.

## Attempts

One run each, in that small cluster.

| Change | Seconds | Why |
|---|---|---|
| Each disk gets the whole dirty limit | 15.7 | It removes the first cost only, and is not a change of the product |
| `disk.write-rate` at a quarter, so that placement makes clean copies | 16.5 | 64% of the reads come from memory, but network bytes rise from 0.7 to 1.6 for each byte, and CPU time with them |
| Half of the rate with 4 disks | 19.8 against 17.9 | These owners made clean copies already |
| Ten times the headroom | 20.8 | Nearly all bytes go to own files, one disk at a time |

Wrong guess: that the node's writes were throttled by the dirty limit of one disk. No thread of a node was seen there.

## What would help

- Fill one disk's extent before moving to the next, so that calls are longer and a run's window is one seek.
- Let placement use the measured rate of merges from the own disks.
- Spread a long own file over all disks.

The baseline has a similar distance to its limit ([striped-baseline.md](striped-baseline.md)), so these scaled figures say little about twelve real disks.
