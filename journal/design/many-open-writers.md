# Many open writers on remote disks

## Problem

In `no-idle-memory-thousand-writers`, two tasks each write 1,000 partitions of 410 KiB at once to nine holders without memory, and read them one by one. Staging has 16 KiB for each
file, so a file is about 50 pieces of 8 KiB, among the other files' pieces. The disks made 28,000 seeks, and 79,000 once reads were [announced](announced-reads.md): 60,000 for reads and 16,000 for writes.

No layout makes a file contiguous, since no node has the memory to collect it. But the pieces of consecutive files can be adjacent, as in the runs of an external sort.

## Steps

Single runs on three cores of a loaded machine; each row includes the earlier ones.

| Step | Seeks | Slowest task, s |
|---|---|---|
| Before | 79,200 | 113 |
| Staging flushes the open files in sweeps by id, and not oldest first | 75,100 | 111 |
| A short awaited extent waits 125 ms to grow, and a disk keeps the announced short slots that exceed its limit for later batches | 60,600 | 129 |
| A session lists its files by id | 23,100 | 62 |
| The owner's own disk has such pieces in the session's stream, and not in one file for each partition | 19,000 | 44 |

The wait took the writes from 16,000 seeks to 3,600. The sweeps and the batches gained nothing at first, and the guess that read-ahead windows displaced the announced slots was wrong: without windows, a
smaller run took 77 s instead of 65 s. A log showed the cause. The owner announced the next files in the order in which their first appends had arrived, which the client's buffers shuffle.

Sweeps and batches were not measured apart after that fix.

## What remains

Two thirds of the blocked time is now the nodes' CPU time, for 124,000 puts on three cores. A batch is half of a holder's limit of 4 MiB, shared by two readers and spread over all sweeps,
so a seek still transfers only 100 KiB. The limit of 12 s assumes one seek for each file.

## With 8 MiB of client buffers

**The targets of 14 s and 24 s are not shown.** One run each, on four cores of a machine at a load average of 100 to 150, where the cores are the bound:

| Scenario | Slowest tasks, s | Appends | Puts | Gets | Core-seconds for each GiB: tasks, owners, lenders |
|---|---|---|---|---|---|
| `thousand-writers`, beside two builds | 91 | 274,000 | 176,000 | 144,000 | 22, 55, 86 |
| `no-idle-memory-thousand-writers` | 52 | 183,000 | 127,000 | 97,000 | 22, 50, 95 |

Tasks waited for the nodes' CPU time for 83% and 64% of their blocked time. A profile of the second scenario's nodes is flat: no Java method has 1% of the samples.
The cause is the number of chunks. The open slots of 1,000 files must fit into 16 MiB of staging together, so a slot, and with it a chunk, has 8 KiB. Slots of 16 KiB would leave no room for the chunks in flight.

A file's flush has four or five such chunks. Joining them would take a copy, staging space while that is scarce, and a log record that replaces chunks. Each stripe would then be a mirror, unless it
also [packed several files](many-open-files.md). Neither was built. The second scenario's lenders also made 24,600 seeks, which is 22 s on each of nine disks.

`full-size-rescans-with-full-lender-disks` took 24.6 s on the same cores (one run), against a target of 30 s and a limit of 20.5 s.
