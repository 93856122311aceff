# Hadoop: how spills are redirected

## Problem

MapReduce has plug-in points for the whole shuffle and the whole map-side sort, but none for the files that they write.
Copying those classes would fork Hadoop's handling of codecs, encryption and combiners for each version.

## Options

| Option | Outcome |
|---|---|
| A job-wide `fs.file.impl` that matches spill file names | Rejected after reading the source. `LocalDirAllocator` checks free space before any file system sees the path, so a full disk refuses spills that would never touch it. A user's file could match a name |
| Stock classes, given a file system and paths through constructor arguments | Covers the reducer except multi-pass merges, whose allocator is a private static field of `Merger`. The map side has no such arguments |
| The same, plus four private fields set by reflection | Chosen. The fields are the same in 3.4.3 and 3.5.0, and a task falls back to local disk if one is missing. With 53 MiB of local disk for 50 MiB of map output, the stock reducer fails and this one finishes |

## What the source showed

- `IFileOutputStream.close()` discards whatever the underlying `close()` throws, and that call is Spongepool's
  acknowledgment. A run therefore records its write failure and throws it on the next stat or open.
- A fetcher attributes an `IOException` from its destination to the source map, which is then run again. Write failures
  are thrown as `IOError`, as Hadoop's local file system throws `FSError`.
- A map's only spill is renamed with `java.io.File`. Leaving every `spill0.out` on disk would keep half of a two-spill map
  there, so it stays only if `flush()` writes it. One case remains, a map whose only record exceeds the sort buffer, and
  that run is copied to disk.
- The map-side merge reopens each run once per partition. The reader and its buffer are kept between those opens.
- The shuffle plugin is not closed when a reducer throws, which matters where the JVM lives on (local and uber jobs).
  The session ends when the task's thread terminates or starts another reducer.

## A benchmark that was unfair

The first `hadoop` scenario kept map output on an unlimited disk. The RAM-disk run has no memory limit and could keep that
output in the page cache, and the other two could not. Map output is now on tmpfs for all three.
