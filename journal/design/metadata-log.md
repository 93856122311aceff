# The metadata log: one commit word, two preallocated files

## Telling a torn tail from corruption

With a checksum on each record, a damaged last record looks like a torn append, and ignoring it drops acknowledged data
silently. The log is on tmpfs and only has to survive the process, so a store to the mapping is durable and an aligned
8-byte store is atomic. One word in the header holds the committed length and the running CRC32C. Anything beyond it is
torn, anything wrong within it is corrupt, and records need no framing. The per-record design was not built.

## Freeing must not need space

One core task may free every held copy, and compaction needs a second copy of the live state. Both are bounded by the
log's length, so live state grows only while both files are preallocated to twice that length. Tracking the exact
snapshot size would save memory but duplicate the core's state in the log.

The price: with compaction at 1.5 times the snapshot, the files take up to six times the snapshot, about 120 MiB for 1 TB.

Closing a 1 TB session appends two bytes, which would never trigger a compaction and would leave those 120 MiB in place.
So the log counts bytes per session, and compacts once more than half is known garbage.

## Measurements

A shared 32-core AMD EPYC VM at a load of 15 to 25. `MappedMetadataLogTest`, 1.1 million remote chunks on 1,000 holders,
three runs in fresh JVMs:

| | |
|---|---|
| Snapshot | 20.2 MB, 18 bytes a chunk. Without interning, these holders' names would add about 44 bytes a chunk |
| Append all, with growth | 330; 269; 283 ms |
| First compaction | 189; 139; 178 ms |
| Third compaction | 105; 71; 76 ms |
| Decode | 124; 79; 80 ms |

`MetadataScaleTest`, a real owner that has placed 1.15 million chunks of 4 KiB on ten lenders and is then killed:

| Machine load | Live heap | Log files | Process start to ready |
|---|---|---|---|
| 16 | 198 MiB | 89 MiB | 3.3 s |
| 44 | 200 MiB | 90 MiB | 2.9 s |
| 200 | 202 MiB | 90 MiB | 7.2 s |

Decoding is about 3% of the restart. The heap is 180 bytes a chunk, of which 68 are `TreeMap` entries and their boxed
keys. Compaction runs on the core executor, so it pauses such an owner for at least 70 to 190 ms, once for every 10 MB
appended. Compaction [now runs in steps](compact-metadata.md), and the files keep at most 32 MiB spare.

Jazzer ran 2.0 million inputs through the decoder and 0.5 million whole files without a finding.

## Space in detail

Both files are preallocated to at least twice the log's length, plus 256 KiB, plus 3/128 of `staging.size`. So deletes,
compaction and the placement of all staged chunks work on a full tmpfs. If that much cannot be reserved, the node refuses
new sessions, files and chunks, and goes on moving and freeing them. A file is limited to 2 GiB. An idle node's two files
take 5.5 MiB together.

An owner of 1.15 million chunks of one block each has a live heap of 280 MiB and log files of 240 MiB, and is ready 5 s
after a restart. `MetadataScaleTest` (`-Plong`) measured this on a shared 32-core AMD EPYC VM. Each further block takes up to
20 bytes of heap and of records, and a chunk of 1 MiB usually has eight blocks.

Staging segments leave a sixteenth of the tmpfs, at most 64 MiB, for the log to grow into.
