# Idle memory behind a poor disk

**Problem.** With busy or tiny disks on the lenders, three tasks of 400 MiB gained 1.0x to 1.1x over local files (58 s) in 0.2.1, where their links allow 8x.

## The limit that the disks allow

Memory that is not reserved holds a chunk only as a cache of some disk. So every byte beyond the release budgets must be written, and the write phase is bound by the disks. The
read phase is bound by the link, 3.4 s, if every chunk has a readable copy in memory. Each owner's disk writes 15 MiB/s.

| Scenario, nine lenders | Bytes for the owners' disks | Limit, s | Measured, s |
|---|---|---|---|
| Disks of 64 MiB, 54 of them usable | 1,200 MiB less 432 on the lenders, which is 486 less parity | 17.1 + 3.4 = 20.5 | 24.9 |
| Disks with eight readers and a writer, as measured | 1,200 MiB less 270 unwritten and 80 written on the lenders | 18.9 + 3.4 = 22.3 | 27.4 |
| The same, if the node took half of those disks' time | Disks of 107 MiB/s in all, 270 MiB unwritten | 8.7 + 3.4 = 12.1 | |

One run each at b2804940, with all twelve nodes on two cores, which were the bound of the merges. The gain since 0.2.1 is that of the tmpfs mirror and of clean copies.
Beside eight readers, the kernel gives write-back 2% of a disk's rate, and the other jobs already lose a quarter of their rate. A [reclaim](reclaim-on-busy-disks.md) takes half of
the disk with direct I/O. Placement does not, because that would charge other jobs for a task's speed.

The limit that the benchmark prints, 5.7 s, ignores disk space and the release budget, so it is far too low for these scenarios.

## Idle disks beside slow ones

**Wrong guess:** that chunks would find idle disks by themselves, since a put to a holder's disk tier can have a clean copy on another holder. With five busy lenders and five
workers with idle disks and no memory, those disks stayed 0 to 2% busy. A stripe had nine members, so it needed four busy lenders, and moved at their pace.

**Decision.** `StripeWidthLimit` computes the data rate of each width from the holders' disk rates, and narrows the stripe if that gains half. On real nodes the idle disks
were then 60% busy, and the two cores became the bound (29.7 s before, 27.9 s after). Simulator, one seed; seconds before and after:

| Lenders; idle disks | Lenders' disks at a thirtieth | Limit | Tiny disks, unchanged | Limit |
|---|---|---|---|---|
| 9; 0 | 27.5, 27.5 | 27 | 21.7 | 20.5 |
| 5; 5 | 27.4, **21.1** | 13 | 12.3 | 10 |
| 9; 3 | 26.4, **20.5** | 16 | 14.1 | 12 |
| 30; 6 | 17.2, 17.4 | 11 | 12.3 | 9 |
| 30; 30 | 9.9, 9.9 | 7 | 9.1 | 7 |
| 90; 8 | 14.7, 14.6 | 8 | 17.0 | 8 |

These limits ignore parity. With 90 tiny disks the gap is still twofold; the working set probably holds too few of the idle disks, which was not checked.
Leaving out every holder below a quarter of the fastest rate would be simpler, but two fast disks among 46 would then make every stripe a mirror.
