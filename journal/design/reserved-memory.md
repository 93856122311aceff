# Reserved memory

## Problem

[Pool memory](pool-memory.md) is page cache, so every lent chunk needs disk space, and beyond 15% of the memory it needs disk time too.
With busy or tiny disks on the lenders, three tasks gained 1.0x to 1.1x where the link allows 8x, and a cluster without disks had no capacity.
Memory that the kernel cannot take back is safe only where the operator has set it aside, so this is a setting, 0 by default.

## The store

| Option | Verdict |
|---|---|
| A volume of the chunk-file store on tmpfs | Not built. Its write-back queue, scheduler, probes, read-ahead, dropper and space samples would each need an exception, and so would every sum over the volumes. Its files are written once, so each page is a first touch |
| A new store on one sparse file, with `pwrite` | Not built. Writers would share an inode lock, and the recovery from a removal would be written a second time |
| Anonymous memory | It does not survive a restart |
| **A second instance of the store of staging** | Chosen. It already reuses and prefaults pages, reads without a copy, turns a full tmpfs into an error, recreates removed files, and has a model in the simulator |

That store needed two changes:

- Its slots were powers of two, so a chunk compressed to 520 KiB took 1 MiB. `ExtentSet` gives it any multiple of 4 KiB.
- A start released all stale pages before it went on. At the 3.4 to 4.0 GiB/s that were measured, 256 GB would exceed the 30 s of a restart. Reserved memory releases them in the background.

With 32 writes of 1 MiB in flight on three cores, the store took 2.2 to 3.0 GiB/s at first touch, and over 19 GiB/s with reused pages and a source in the CPU cache.
That machine had used its memory before. A virtual machine that has not gives 230 to 750 MiB/s for each thread, as it does for the page cache.

Keeping all of it resident from the start was rejected. It would spare the first touch, but a stopped node would pin the memory, a wrong setting would cause
a kill at the start, and P5 could not be checked from outside.

A slot's address is logged as a negative disk address, so the records, leases, verification and moves are the existing ones.

## Only other nodes' chunks

A node's own chunks have no parity. In reserved memory they would need the mirror, and so twice the memory, or else the removal of
`memory.directory` and a kill would lose them. They also leave the machine only through a new placement. The cost: a diskless owner sends every byte over its link,
and needs two lenders even if it has reserved memory itself.

## Placement

The protocol has no new put target or load field. Reserved memory adds to the reported free memory and burst, so a holder with room there is not congested and
ranks no writers. Owners had taken free disk space for "room" in four places, which now take the larger of disk and memory.

Reporting it as disk space would have needed no change in the owners, but a session above its memory quota would then have filled it. Now the quota yields only
where no disk has room. Otherwise the append would wait for ever, because the sweep finds room that the session may not use.

A repair above a quota ignored reserved memory too, and so shared a rack until the next scan moved the chunk there anyway. It now goes there at once.
In the seed that led to this, the owner's disk also had 76 KiB free, of which the node offered repairs only 4 KiB. That was not traced.

The repair reserve extends to it. Wrong guess: that every degraded stripe is then repaired while a writer fills the cluster. Two stripes stayed degraded,
and the same test fails with disks of that size: an owner's requests are estimates.

## Reclaim

A lender's disk needs 270 s for 40 GB, and the owners cannot move a chunk if they are paused, or have no disk while the stripe covers all machines. So both paths
start at once, from opposite ends of each lease. The direct writes are those of [a reclaim on a busy disk](reclaim-on-busy-disks.md).

In the simulator, with four lenders, four owners, disks of 150 MiB/s and links of 1,190 MiB/s (`ReservedMemoryTest`):

| Reclaiming | Disks | Lent, GiB | Time, s | Of that to the lenders' own disks, GiB |
|---|---|---|---|---|
| One lender | On the lenders | 39.0 | 29.9 | 4.3 |
| All | Everywhere | 20.8 | 19.0 | 10.3 |
| All | On the lenders | 24.0 | 43.9 | 14.9 |
| All | On the owners | 20.8 | 35.4 | 0 |

Each time is within 8% of the bytes over the rate of the usable link and disks. Above 120 s of that rate, P3 cannot hold. The first version only warned, so as not to
waste a large-memory machine. But a warning keeps no deadline:

| Option | Verdict |
|---|---|
| Refuse above 100 s of any known rate | A link that renegotiates a lower speed would prevent a restart, and so lose the node's sessions. Most virtual machines report no speed |
| **Refuse only above a configured rate, and otherwise lend at most 100 s of the detected or default rate** | Chosen. The node starts, the deadline holds, and `status` names the setting that releases the rest |

"Reclaim blocked" first needed 10 s without any change of the excess. Tasks' deletes reset that timer, so about one reserved seed in 1,500 missed the deadline
with no problem shown. A holder cannot tell a delete from a move, so it now also reports an excess above a straight line to zero at 119 s.

Memory pressure starts no reclaim: the operator has promised the memory. The node only stops growing while the machine or the tmpfs lacks room.

## Results

Simulator, 50 workers with size hints, one seed:

| Scenario | Slowest 1%, s | Mean, s | Disk bytes written for each byte |
|---|---|---|---|
| `peak` | 27.85 | 20.20 | 1.04 |
| `reserved-peak`: a quarter of the idle memory | 26.05 | 18.23 | 0.85 |
| `herd` | 8.35 | 1.73 | 0.87 |
| `diskless-herd` | 8.79 | 1.89 | 0 |

The diskless herd is slower by the share that the owners' own memory and disks took. In `reserved-peak`, rejected puts rose from 2,087 to 7,065, for a cause that was not traced.

Real processes on three cores of a machine with a load of 65 on 32 cores, so only indicative. Two alternating runs each, slowest 1% in seconds:

| Reduced scenario | Without | With reserved memory |
|---|---|---|
| `peak`: 6 owners, 4 lenders, half the sizes and a quarter of the rates | 66.6, 65.2 | 59.9, 59.3 |
| `peak`: 4 owners, 4 lenders, the usual rates. The cores were the limit | 25.4, 24.9 | 27.1, 23.1 |
| `herd`: 3 owners, 10 lenders; with reserved memory, no disks. The cores were the limit | 17.2, 13.2 | 11.2, 11.4 |

## Checks

1,300 `reserved-seeds` had no violation. To see that they can fail, three bugs were planted in 100 seeds each: a leaked slot was found by 85, unreported free
memory by 19, and a lender that never writes to its own disk by one.

A review found that after an unmount of the tmpfs, the node would have recreated all reserved files on the disk below it. It now refuses that.
