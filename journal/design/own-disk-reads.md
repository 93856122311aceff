# A merge reads from its own disk and its link together

It was built, removed, and [restored](#restored) after a measurement with enough memory. A merge that its link limits is 9% shorter.

## Problem

On [50 machines](time-table-50-machines.md) the last 76 s of 361 s were merges, while the owners' disks idled. Those disks held 36% of the bytes and
served 2%, because a chunk with a clean copy was always read from the copy. A disk has an eighth of the link's rate, so both together would be 11% faster.

## Options

Simulator, 10 workers, with size hints. Mean seconds of the three longest merges, and in brackets the share of all bytes that the own disk served.
Seeds differ by about 2%.

| Option | `peak` | `short-quarter-peak` |
|---|---|---|
| Before | 5.68 (1%) | 13.5 (1%) |
| The planner counts on 80% of the disk's rate, and so makes fewer copies | 5.78 (3%) | 13.9 (2%) |
| Load chunks with copies in the disk's idle time: extents of 8 chunks, 250 ms ahead | 5.45 (6%) | 13.2 (5%) |
| The same with 8 chunks, 400 ms ahead | 5.46 (6%) | 13.1 (5%) |
| **16 chunks, 400 ms ahead** | 5.34 (6%) | 12.8 (4%) |

The first option decides minutes early, when nobody knows whether the disk will be idle, and the merge must then wait for it. The gain of the others is
under 11%, because most merges of a peak meet a disk that still writes, and because of seeks. The slowest tasks gain 1 to 2%.

Alone, with a disk that has a fifth of the link's rate, a merge takes 0.87 to 0.88 of the link's time in every pass. The bound is 0.83. A reader of 100
files, one after another, takes 0.93 instead of 1.04.

## Design

- The owner announces an extent as optional. The disk loads it only when it has no write and no other read, and no other job uses it.
- The source is chosen when the fetch starts: the page cache if the chunk is loaded, and otherwise the copy. So a slow or busy disk delays nothing.
- The next extent is announced when less than 100 ms of loads are pending, so the disk's share needs no estimate.
- Extents start beyond all other prefetch, and share the memory limit of [announced reads](announced-reads.md).
- A task that would read at under half of the link's rate leaves the disk alone.
- After a read error the copy is used. The first version failed the task there, although the copy was intact.

A chunk that the own disk has corrupted silently now fails its read, as in a local file. The copy used to hide that by chance.

## Memory for the required loads

The optional extents first shared the memory of announced reads freely. Where memory is short, required loads were then refused and became misses. They now
get only what the chunks without copies leave over the announcements' horizon. Mean seconds of the slowest tasks, and in brackets of the longest merges:

| | `peak`, 15 workers, 2 seeds | `peak-4tb`, 15 workers, 3 seeds | `short-quarter-peak`, 10 workers, 3 seeds |
|---|---|---|---|
| No optional loads | 28.3 (6.06) | 33.2 (9.2) | 72.3 (16.5) |
| Shared freely | 28.0 (5.63) | 33.8 (9.6) | 70.5 (15.0) |
| **Required loads first** | 28.1 (5.77) | 33.0 (9.0) | 71.0 (15.3) |

The seeds of the last two columns differ by up to 5 s, so only the first column's differences are certain. The last row is the one that never loses to the first.

## On real kernels

`rescans-from-disk` with one owner, three lenders and 200 MiB of headroom, on a loaded machine. Seconds of all passes, one run each:

| Spill; passes | Without | With | Read from the own disk: without, with |
|---|---|---|---|
| 600 MiB; 3 (the first is an older commit) | 13.5 | 16.4 | 6%, 10% |
| 400 MiB; 12 | 29.8 | 30.3 | 5%, 10% |
| 800 MiB; 3 | 23.9 | 23.8 | 9%, 11% |
| 400 MiB; 10, and optional chunks are not kept for later passes | 31.1 | 31.4 | 3%, 10% |

The disk took bytes from the link, but the task then waited for the disk: in the last row for 26 to 45% of its blocked time, against at most 23%. The cause was not found.
The guess that optional chunks displace required ones from spare memory was wrong, as that row shows.

On [50 machines](time-table-50-machines.md#third-run-large-tasks-first-near-the-end) the owners' disks read 0.15 bytes for each spilled byte and served 0.03, against 0.05 and
under 0.02 before. The optional loads were blamed for that and removed. **That guess was wrong**: the next run, without them, read 0.21. Their removal therefore rests only on
the table above.

The simulator missed those waits.
## Restored

On [500 machines](time-table-500-machines.md) the last 64 s before the 90% mark were merges. Their owners received 267 to 284 MiB/s, which is nearly the link's rate, and their disks were idle for three quarters of the time.
The runs above had owners with hardly any memory for loads. This scenario has the proportions of `quarter-peak`, at its rates:

    extends = quarter-peak
    nodes.owners.count = 1
    nodes.owners.headroom = 1 GiB
    nodes.lenders.count = 4
    nodes.lenders.memory = 1 GiB
    nodes.lenders.headroom = 512 MiB
    nodes.lenders.disk-rate = 16 MiB/s
    tasks.reducer.size = 3000 MiB
    tasks.reducer.run-size = 20 MiB..44 MiB
    tasks.reducer.scans = 3

Real processes on five cores of a loaded machine, one run each. Each row adds to the one before.

| | Seconds of the three scans | MiB read from the own disk |
|---|---|---|
| Without | 25.0 | 26 |
| The loads, as they were | 22.6 | 593 |
| Loaded chunks join the [prefetch](chunk-prefetch.md) | 22.7 | 577 |
| So do the chunks in local memory | 22.4 | 601 |

The disk then reads at 80% of its rate. The last two rows gain nothing that is measurable while the link is the bound. They spare each short read a disk thread and a decryption, for which merges
on the 500 machines waited 6% of their time.

Three alternating runs on 32 cores, with the four scenarios at once on eight cores each. The host withheld much CPU time, so the columns are ordered by that. Seconds of all scans:

| | Without | With | Without | With | Without | With |
|---|---|---|---|---|---|---|
| Withheld core-seconds | 354 | 548 | 193 | 67 | 89 | 0 |
| That scenario | 27.5 | 29.9 | 25.7 | 23.4 | 24.5 | 22.4 |
| The same with links of 10 Gbit/s, where CPU time is the bound | 14.7 | 17.6 | 13.6 | 11.5 | 11.0 | 8.3 |
| `rescans-from-disk` | 15.8 | 16.3 | 14.3 | 14.3 | 15.1 | 13.3 |
| `full-size-rescans-from-disk` | 9.9 | 11.5 | 11.6 | 7.3 | 6.7 | 6.1 |

Only the first scenario's gain exceeds what the withheld time explains. The others show no loss. In the simulator's `short-quarter-peak`, this and the
[shorter interval of residency checks](discardable-pool.md#the-move-follows-the-confirmation) took the longest merges from 15.0 to 13.4 s, and the slowest tasks from 70.2 to 68.4 s; two seeds.
The owners of `peak` have almost no memory for these loads.

### On 50 machines

One run of `quarter-peak-50` beside four other builds. The slowest 1% took 284 s and the longest merge 73 s, against 285 to 320 s and 78 to 151 s, which is within the noise of about 10 s. The own disks served 4% of
the bytes instead of 1%, and a merge's reads were pending for 0.8 s of each second instead of 1.3 s.

Only 7 of the 18 owners whose disks did not write for others read them at 18 to 30 MiB/s. The quiet ones of those merged at 302 to 320 MiB/s, where other builds had medians of 263 to 290.
The others' counters fit the reserve for required loads: 5 to 7 MiB/s for the horizon of 25 s is nearly all of a budget of 170 MiB, while those loads took only about 50 MiB.
The reserve now covers half of the horizon. In the simulator's `short-quarter-peak`, the own disks then serve 3.4% instead of 2.5%, and `peak-4tb` is no slower. With it, the scenario above took 22.2 s on real processes. It has not run on 50 machines.

### Disk transfers

A test limits the disk transfers of the simulator's `peak` to 1.1 bytes for each byte, and the loads count toward that. 50 workers without size hints, one seed; the speedups differ by less than seeds do:

| | Written and read | From the own disk | Speedup of the slowest task |
|---|---|---|---|
| No optional loads | 1.060 | 0.001 | 3.67 |
| One extent of the budget stays unused | 1.1005 | 0.039 | 3.69 |
| The same, with the reserve for the whole horizon | 1.093 | 0.036 | 3.73 |
| **Four extents stay unused** | 1.090 | 0.028 | 3.66 |

The last row was chosen to stay within that limit. It takes 12 of the 170 MiB in `quarter-peak`, and has not run on real processes.
