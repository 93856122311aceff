# What stands between the peak and its limit

**Question.** [On 500 machines](time-table-500-machines.md#second-run-after-the-redesign-of-merges) the peak takes 362 s against a limit of 178 s, and `peak` takes 31 s against 17.8 s.
Can another rule for the order, the placement or the write-back close much of that?

**Answer.** No rule that was tried gains over 2.5%. The disks already write at over 90% of their rate until the last append. The limit needs two things that the product
lacks: bytes that stay unwritten for longer than the kernel allows, and small tasks that end last. The targets of 25 s, a mean of 17 s and 0.9 disk bytes for each byte are **missed**.

## The measurement

Simulator, `peak` on 50 workers with size hints, at 4561ef3f, sampled every 2 s. The slowest tasks took 27.4 s. Cells are percentages of a disk's time.

| Seconds | Lenders: write, seek | Owners with a task: write, seek | Finished owners: write, seek | Lenders' limit on unwritten bytes in use |
|---|---|---|---|---|
| 0 to 2 | 84, 10 | 83, 12 | | 99% |
| 2 to 20 | 93 to 98, 3 to 6 | 93 to 99, 1 to 4 | 73 to 84, 12 to 15 | 78 to 88% |
| 20 to 22 | 95, 4 | 83, 4 | 77, 18 | 76% |
| 22 to 24 | 92, 6 | 28, 3 | 32, 10 | 29% |

The last append is at 22.4 s. The 13 largest tasks end from 26.3 to 27.4 s, and the last to write have about 600 MB, whose merge needs 5 s of the link.

| From the limit to the result | Seconds of `peak` | Evidence |
|---|---|---|
| The limit | 17.8 | Its schedule transfers 0.82 disk bytes for each byte, at 95% of the rate, until the end |
| Nearly every byte is written, with its parity; seeks | 4.6 | The last append above. The kernel writes a file that has been dirty for 30 s, and even the smallest task lives longer. Under that rule, the limit itself is 4.6x instead of 5.8x |
| The last merges overlap no write | 5.0 | Above. On 500 machines it is 64 s |
| Real processes | About 3.5 | 30.6 to 32.3 s on an idle machine. Their disks write until 24.5 s, and the last merges take 6 s |

On 500 machines, slow hosts add a tail of 85 s. The order has [since learned their speed](least-slack.md).

## What was tried

The same scenario, one seed each; seeds differ by about 0.3 s. None is committed.

| Change | Slowest (mean) task, s | Written for each byte | Seeks |
|---|---|---|---|
| None | 27.4 (19.3) | 1.04 | 8,911 |
| All chunks of a holder's disk tier share one stream | 27.6 (19.6) | 1.04 | 7,035 |
| Holders admit five owners at their limit, instead of three | 27.5 (19.5) | 1.04 | 8,534 |
| Stripes of 14 | 27.0 (19.0) | 1.02 | 9,232 |
| Those three together | 26.8 (19.2) | 1.02 | 7,241 |
| Tasks become critical earlier: *c* = 2 | 28.9 (20.6) | 1.04 | 10,866 |

Wrong guess: that the seeks of finished owners' disks bound the writes. With the shared stream those disks wrote at 80 to 92% for most of the run, but the last append came only 0.3 s earlier.
Wider stripes gain 1.5%, and each rebuild would fetch 75% more. `stripe.width` offers that trade.

## Seeks on real kernels

The emulated disks logged each request of a `peak` with 16 workers and half of the bytes and rates. A disk sought 150 to 290 times in 37 s. A quarter to two thirds of its write extents
had at most 256 KiB, and 19 to 72 had at most 32 KiB, which are metadata and logs. ext4 also moves a growing file at its preallocation steps. No single cause seemed to cost over 2% of the time; that is an estimate from
reading the traces. Preallocating chunk files was not tried, since it changes the accounting of disk space.

Another such run showed that [tasks' own files](own-files-at-the-peak.md) and the disk mirror's copies made owners take their disks for contended, in 5 to 18% of their samples.

## Sustained overload

Ten tasks of 150 to 300 MiB repeat for 150 s on five owners and seven lenders of 140 MiB, with the rates of `scaled`. On five cores of a loaded machine, the longest of 100 attempts took
**25.5 s**, and the mean 15.6 s. A run of 100 s, during which those cores were 98% busy, took 38.0 and 25.0 s. The target was 50 s. An earlier measurement, before [aging](end-of-peak.md#aging), gave 103 s, and
96 s on local files.
