# Faults at the peak, against their targets

The targets: a fault costs at most 15%, and no call over 1 s more. A slow machine costs no more than a dead one. A drain costs nothing. Redundancy is back in 30 s.

## Method

- **Real processes:** `small-peak`, five tasks on twelve workers, with the fault after 6 s. Means of three alternate runs, four scenarios at a time on eight cores each. "Before" is the same
  commit with the rules for [paused and reclaimed holders](slow-holders.md) and for [repair](repair-at-the-peak.md) switched off. No run had an error or a mismatch.
  The slow link and disk have a twentieth of their rates, and the drained lender does not return.
- **Simulated, small:** the same cluster, means of three seeds. The slow link and disk have a fortieth of their rates.
- **Simulated, large:** `quarter-peak` with an eighth of its sizes and times on 20 workers, with the fault after 12 s. One seed, on slightly different commits.

## Results

Seconds of the slowest three tasks, and the cost against the first row:

| Fault | Real, before | Real: mean (range) | Real: cost | Simulated, small | Simulated, large | Target |
|---|---|---|---|---|---|---|
| None | 17.2 | 17.7 (17.1 to 18.1) | | 14.0 | 32.4 | |
| Kill | 24.0 | 22.8 (22.6 to 23.1) | 29% | 18% | 16% | Missed |
| Pause | 23.6 | 23.3 (22.8 to 24.1) | 31% | 17% | 14% | Missed |
| Reclaim | 28.3 | 22.2 (21.3 to 23.9) | 25% | 18% | 11% | Missed on twelve workers; now like a kill |
| Slow link | 24.5 | 24.3 (21.8 to 25.7) | 37% | 23% | 13% | Missed: 7% above a kill |
| Starved cores | | | | 24% | 18% | Missed: 2 to 5% above a kill |
| Slow disk | 22.6 | 20.3 (19.7 to 20.9) | 14% | 8% | 4% | Met |
| Drain | 25.0 | 24.0 (22.5 to 24.8) | 35% | 31% | 11% | Missed |
| Loss of a rack | | | | | 23%, on 25 workers | Missed; about 50% on [48 machines](repair-at-the-peak.md) |

The longest call, in seconds:

| | None | Kill | Pause | Reclaim | Slow link | Slow disk | Drain | Rack |
|---|---|---|---|---|---|---|---|---|
| Real, worst of three | 0.9 | 1.2 | **2.4** | 1.6 | 1.7 | 1.3 | 1.0 | **4.9**, on 48 machines |
| Simulated, large | 0.4 | 0.7 | **1.8** | 0.7 | 0.9 | 0.7 | 0.7 | **1.8** |

Redundancy was back after 11 to 18 s in these shortened simulations, of which 10 s are `repair.delay`. At real durations on 48 machines it took 69 s after the loss of a machine and
176 s after that of a rack, so that target is missed.

`stalled-lenders` on real processes, with each lender stopped for a quarter of the time and 100 ms on average, in the same runs:

| | Spill time, s | Rebuilt, MiB | Fetched for 1,500 MiB | Longest call, s |
|---|---|---|---|---|
| Before | 19.8, 18.3, 19.6 | 27, 12, 31 | 1,635, 1,636, 1,756 | 1.2, 0.4, 0.9 |
| After | 19.5, 16.4, 17.4 | 6, 0, 5 | 1,540, 1,501, 1,529 | 0.4, 0.3, 0.4 |

## The limit

The peak is limited by its disks. A fault that takes a share *f* of them while a share *r* of the peak remains costs about *r f*. What the lost memory held must also come from disks,
as parity or as the originals of clean copies. Those chunks are scattered, and a seek costs about as much as a chunk, so each byte takes twice its transfer time. Lent memory holds about
half of the spilled bytes, so losing a share *m* of it costs about *m* of the peak, or half of that without seeks.

| Case | *f* | *m* | Estimate: without; with seeks |
|---|---|---|---|
| One lender of `small-peak` | 1/12 | 1/7 | 12%; 19% |
| One of 8 lenders among 20 workers | 1/20 | 1/8 | 9%; 16% |
| A rack of 8 lenders among 48 workers | 1/6 | 1/3 | 25%; 42% |
| One of 200 lenders among 500 workers | 1/500 | 1/200 | Under 1% |

So with two fifths of the workers lending, 15% is out of reach once a fault takes more than about a twentieth of the workers, all of them lenders. The simulated kills are at this estimate.
Real processes pay 10 points more, for a reason that was not found. It is no strict bound: parity that is still in memory costs no disk time.

A drain cannot be free either. Its chunks are written to other disks once more, and its own disk is away until the restart. For two lenders among 20 workers, those are about 2 s and 1 s of 32 s, which is what
the simulation shows. Where memory is full, as in `small-peak`, the moved chunks also displace clean copies.
