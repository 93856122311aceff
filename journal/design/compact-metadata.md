# Compact metadata, and compaction in steps

## Problem

The default heap of 2 GiB took 1.2 million small files or 1.3 TB, and then the node refused writes (`full-metadata-heap-refuses-writes`). The goal is
4 million or 4 TB, with no pause over 100 ms.

## Method

A program wrote a synthetic log, started the real core and log on it with a node's JVM options, and took each core task's thread CPU time. The network and the
disks were stubs, so no holder answered. Files have 4 KiB and a mirror stripe, in four sessions. The 4 TiB are files of 1 GiB in stripes of 8+1, with eight tags for each chunk of the first TiB.
Each figure is one run on three cores of a loaded AMD EPYC VM. On real processes, 170,000 files in a heap of 128 MiB were charged 308 bytes each, and a tenth were read back after a kill of the owner and of a holder.

| | Before: 1 million files | 4 million files | 4 TiB | 4 million held copies |
|---|---|---|---|---|
| Heap for each file or chunk, bytes | 786 | 279 | 195 | 61 |
| Charged to the budget, bytes | 936 | 296 | 285 | 128 |
| Both log files, MiB | 389 | 591 | 654 | 301 |
| Longest task of a compaction, ms | 3,325 | 16 | 19 | 10 |
| Of the first ticks, with renewals | 1,170 | 35 to 42 | 17 | **324** |
| Of closing one session, or of the leases' expiry | 714 | 27 to 55 | 35 | 66 |
| With all holders unreachable | 402 | 74 to **178** | 40 | |
| A full collection, serial collector, ms | 2,578 | **3,009** | **1,455** | **400** |
| Replay and first snapshot, CPU s plus collector s | 10 + 10 | 23 + 7 | 9 + 7 | 4 + 1 |

## Where a small file's bytes went

These are computed from the fields.

| Part | Before | Now | Change |
|---|---|---|---|
| The file, with its lists, queue and parity map | 288 | 56 | `OwnedFile.Details` exists only during staging, or with several chunks |
| Entries in the session's and two leases' indexes | 232 | 17 | `CompactSortedMap`: sorted pages of references, with the keys in the values |
| Two chunks and their locations | 176 | 128 | A remote location is three fields of `Chunk` |
| Encoding and tag | 72 | 56 | One block's tag and length are fields |
| Stripe | 40 | 24 | Two members are fields |

The budget was two fifths of the heap, because its estimates left out the pool's index. It now charges that, and is seven tenths, which fits in the old generation.

Tags are 16 bytes for each 128 KiB, or 512 MiB for 4 TiB, in the heap and several times on tmpfs. Once the budget is half full, blocks are therefore 1 MiB. A merge of that
many bytes with more runs than `read-buffer.size` has MiB was not measured. Each charge is about four times the object's bytes in the log, so one limit bounds both. The log's files were
preallocated to twice its length, and now keep at most 32 MiB spare. Together that raises the memory to set aside by 60 MiB.

## Pauses

- **Compaction** writes 2,048 chunks in a step. A cursor passes each session's files and each lease's copies in key order. A record about state behind the cursor goes to both files, and any
  other only to the active one. The files grow and shrink 8 MiB at a time. Writing the snapshot in batches of 32 KiB cut its CPU time from 11.4 s to 7.5 s.
- **The end of a session** is logged at once, and its files are released in steps. Their records in the meantime are dropped.
- **Digests** visited every copy every 3 s. Spreading the holders over ticks still took 152 ms a task and a third of the core executor at 4 TiB, so the owner keeps a running sum.
- **The scrubber** scanned all chunks for local stripe members at each start and health check, in 1.3 s. The ledger now has that set.

`CompactionStepTest` runs seeded faults with one file or copy in a step, and `LargeSessionTest` the other steps.

## What still pauses for over 100 ms

- **The serial collector**, whenever the old generation grows or fills. With the G1 options in the manual, the 185 pauses of a run with 4 million files had a maximum of 37 ms. G1 is not the
  default because [it misses the idle goal](node-footprint.md#collector), and its barriers would cost the data path.
- One file is one step, so a file of over about 50 GB exceeds the bound in a compaction or a delete.
- The holder's scrubber lists all copies every 10 minutes. A disk failure, a refused write-back and a machine's new identity scan all chunks.
- The replay is one task, before the node serves anything.

## Options

| Option | Why not |
|---|---|
| Chunks as rows of primitive arrays, or cold files packed in byte arrays | The only way to short pauses with the serial collector. But reads, moves and repairs hold chunks by identity, so all of them would change. Not built |
| Deleting a large session's files one by one before its end is logged | A kill in between would revive a session whose close was acknowledged |
| A smaller young generation, for a larger old one | The JVM has only a ratio or a fixed size. The ratio would shrink a small heap's too, and a fixed size breaks a small `-Xmx` |
