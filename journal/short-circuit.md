# Tasks write their local bytes themselves

**Problem.** Local memory is the page cache of a disk file, yet each of its bytes crossed shared memory, staging and several
threads. One file of 16 MiB took 38 ms against 15 ms, a merge of 4,096 files 32 s against 2.9 s, and a hung node turned a query
that spills 1,900 bytes from 1.4 s into 17 s. Three caches for small files (two in the client, one in the Spark agent) each hid a part.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Which bytes | Whole files; any ranges; a prefix | A prefix. A file's size is unknown at its start, and with a prefix the node's part is an ordinary file, so the node's path and old nodes are unchanged |
| The first grant | A request; a constant in the client; a file beside the socket | The file. A request waits for a hung node, and a constant knows neither the disks nor the quotas |
| `open` | Wait for the node as before; never contact it | A write to the listen pipe fails at once without a node, and cannot wait for a hung one. The session registers 50 ms later |
| Segment names | Unlink at once; secret names | Names. Java opens files without `O_CLOEXEC`, so a child of native code would keep a dead task's unlinked files. With names the node truncates them, also for a stopped task, and sees their write-back errors |
| Checksums | In the blocks; in the heap | In the heap, 0.1% of the bytes. Long calls then need no copy. CRC32 and CRC32C both take 30 to 40 ms per GiB in 4 KiB pages here, so the one that Java 8 has stays |
| Deleted pages | Append only; reuse | Reuse. One small live file for each segment would otherwise use up the grant |
| Quotas for users | Overshoot by each session's first grant; no first grant | No first grant, since the quota is a promise |
| No usable directory | The node's path; the heap; `java.io.tmpdir` | 4 MiB in the temporary directory, which needs no second kind of storage |
| An empty pool | No grant; the headroom | The headroom, up to half the dirty limit, as a local file would use it. Owners at a peak have no pool |

## What went wrong

- **Alignment.** The first version took 1.6 times as long as local files with calls of 64 KiB (820 to 890 ms per GiB against 470 to
  570). The checksums were suspected, and are a fifth of that. The kernel had large folios: plain writes of 64 KiB cost 345 ms per GiB
  and their deletion 110, but 520 and 190 when shifted by one page. Segment sizes had been arbitrary numbers of pages.
  With aligned extents and calls of 256 KiB, writing went from 460-540 to 340-435 ms.
- Freeing long segments on other threads took deletion from the local files' 75-105 ms per GiB to 30-40.
- **Denials.** A request that did not raise the grant counted as a denial, even when the writer still had room. Under a quota,
  files then left for the node long before the grant's end. A denial is now a reply that leaves no room.
- **A hang.** An unused grant counted as reserved disk space, for which a full node waits before it refuses. A benchmark that
  filled its disk waited for nine minutes. `ShortCircuitTest.refusesWriteWhenTheDiskIsFull` has it.
- **A full thin volume** went unnoticed, because the node itself wrote nothing. It now syncs tasks' old segments.
- Tasks first had three quarters of the release budget. A spill of 2 GiB on a worker of 16 GiB then ended on the node's path, at
  0.56 times the rate of local files. They now have all of it, and only the kernel's limit where no other node could be faster.
- Without the cache, a file of 250 KB was three appends, and kept a staging slot of 1 MiB. A Pig test found the lost capacity. The first
  buffer now has the stream's whole share.

## Results

RESULTS
