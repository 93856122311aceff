# Reading around slow holders

## A slow disk

**Problem.** With one of six holders' disks at 1 MiB/s, a merge took 45 times as long. The holder answered probes, so it
counted as healthy, and each read waited 3.4 s before it was rebuilt. That same timeout rebuilt reads behind merely busy
disks, where a rebuild multiplies the load.

**Decision.** Slow is relative. The owner measures each source's read latency, pending reads included. It rebuilds a range
at once if its source's mean exceeds the hedge delay plus four times the recent peak of every other member of the stripe.
Mean against peak, and against the slowest sibling, makes equal disks with random queues unlikely to qualify. One read at
a time still goes to the slow source, so its recovery is noticed, and queued reads that are no longer needed are dropped.

`MergeTest` in the simulator, 600 MiB from six disks of 50 MiB/s:

| One disk is slower by | Read time | Fetched per byte read | Rebuilt after recovery |
|---|---|---|---|
| 1 | 2.1 s | 1.00 | |
| 20 | 4.0 s | 1.01 | 0 MiB |
| 150 | 2.9 s | 1.00 | 3 MiB |
| 5,000 | 2.9 s | 1.00 | 0 MiB |

A sequential reader needs the siblings anyway, so a rebuild costs little more than the parity. The milder fault is the
slower one: it stays near the threshold. On real nodes the merge took 6.5 s, and then 4.8 s with the slow disk (one run;
the first pass includes the JIT's warm-up).

**Failed.** The first version also rebuilt when a source had finished nothing for 3 s, as a guard against a hung disk.
With eight owners on equally slow disks, each owner's reads arrive in bursts, so that rule fetched 1.23 times the bytes
and took 57 s. Without it nothing is rebuilt and the merges take 47 s. A hung disk needs no rule of its own, since the age
of its oldest read grows without bound.

**Limit.** Latency is per holder, so one slow disk among several has all of that holder's chunks rebuilt. Two slow members
of one stripe are read at their own speed.

## A slow link

**Problem.** A holder whose link runs at a fortieth still answers probes, which do not queue behind payloads. It stayed in every
stripe, and its clean copies were read. Simulated, `peak` on 30 workers took 84 s, against 30 s without a fault and 32 s with that
holder killed.

**Decision.** `SlowHolderDetector` compares the latency of each holder's puts and gets, less the disk time that the reply reports,
with the median holder's. A slow holder is suspect like a dead one for 4 s, and twice as long each time that it is slow again. At most a quarter of the
holders count as slow. Starved cores look the same to the owner.

Simulated `small-peak` (five tasks, seven lenders, the fault after 6 s), seconds of the slowest three tasks. Each row adds to the one above. Without a fault it took 15 s.

| Change | Slow link | Killed |
|---|---|---|
| None | 35.8 | 17.7 |
| Suspect above eight times the median, for 2 s | 21.2 | 17.6 |
| Its clean copies are not read | 17.8 | 17.6 |
| Readers announce the parity of a chunk that they will rebuild | 17.8 | 16.6 |
| Twice the median, for 4 s | 16.7 | 16.5 |
| Two checks against the owner's own link, on a later core | 18.7 to 19.2 | 16.2 to 16.3 |

**Wrong guesses.**

- Eight times the median seemed safe for a link that is 40 times slower. But each of twelve holders needs only a twelfth of the
  owner's link, so the slow one is 3.3 times late, and slows a merge by as much. With 1 MiB chunks nothing was detected.
- At twice the median, an owner whose own link had become slow blamed the holders with the most gets in flight: 2 s against a
  median of 0.7 s. Those holders have the highest rates, though. So a slow holder must also need twice the median time for each transfer while it is busy.
- Single bursts of clean copies marked healthy holders. The latency must now stay high for 200 ms.

## Paused holders

**Problem.** On [50 healthy machines](time-table-50-machines.md#sixth-run-the-current-product-against-the-control), whose hosts withheld up to two of four cores,
0.8% of the bytes were rebuilt, and each such byte fetched 5.5 more. The simulator's fault `stalls` reproduces that. Of its rebuilds, 83% began
because a probe was late or overdue, 15% under a penalty, and 2% by the comparison with the siblings. A late probe counted for up to 3 s after the pause had ended.

**Decision.** A put loses nothing by going elsewhere, so it keeps the old rules. A read compares times:

- A pause that has ended does not count. A silent holder is avoided once its probe is 400 ms old, for clean copies too.
- Before that, a read is rebuilt if it has waited for longer than the siblings need, plus the owner's link time for rebuilding all pending reads of that holder.
- A penalty needs three long gaps between replies, with no prompt reply in between. A pause is one gap, however many replies it delays.

Simulated `quarter-peak` with an eighth of its sizes and times, 20 workers, stalls of 100 ms on average, one seed:

| Variant | Slowest, s | Mean merge, s | Rebuilt | Disk reads for each byte |
|---|---|---|---|---|
| Before | 53.7 | 14.2 | 1.94% | 0.14 |
| Bound: no rebuild for a suspect holder | 52.7 | 13.4 | 0.03% | 0.08 |
| Bound: clean copies are always read | 53.9 | 14.6 | 2.00% | 0.13 |
| Both bounds | 51.2 | 12.9 | 0.05% | 0.05 |
| Both, and no penalty or late probe for puts either | 51.1 | 13.1 | 0.05% | 0.04 |
| The first rule | 52.6 | 13.4 | 0.42% | 0.08 |
| **The first and the third** | 51.5 | 13.0 | 0.10% | 0.06 |

The second rule halved the rebuilt bytes of `StalledHolderTest` in two of three seeds, at equal times. That was measured with the link time for every source.

**Failed.**

- Four gaps noticed a slow link with 1 MiB chunks 0.4 s later, and failed `SlowLinkTest`. Subtracting a gap for each short one changed nothing.
- The link time for every source, paused or not, failed that test too: a slow link's backlog takes far longer than the age of its oldest read.
- 150 ms more for parity on a disk gained 0.6 s in a drain, but a disk that was 20 times slower then failed `MergeTest`.

## A lender that has reclaimed its memory

**Problem.** A reclaim cost `small-peak` 88%, and a kill 8%. The lender's disk was then idle, so it got new chunks for the disk tier, and the reads of
everything that it had lent waited behind them with 8 MiB of read-ahead. The comparison with the siblings oscillated, since each rebuild slowed the parity's disk.

**Decision.** `EvictionEstimate` derives the evicted bytes from the holder's loads. If its disks need over half of `disk.backing-time` for them, the
owner treats it almost as a dead holder: puts avoid it, and tasks' reads are rebuilt from announced parity. Moves and repairs still read it. That ends as
its memory returns, and does not apply to more than a quarter of the holders, where rebuilds would only move the wait.

| Simulated `small-peak`, one seed; 14.6 s without a fault | Slowest three, s | Longest call, s |
|---|---|---|
| Before | 27.3 | 3.0 |
| No rebuilds at all | 31.4 | 3.1 |
| Reads are rebuilt | 20.4 | 1.0 |
| Puts avoid it | 19.2 | 1.0 |
| **Both** | 18.0 | 0.8 |

The shortened `quarter-peak` fell from 47.2 to 35.9 s, against 32.4 s without a fault. The rule is a prediction, so a slow reader that the disk could have served rebuilds too.
