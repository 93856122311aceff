# The hop between a client and its node

Every spilled byte crosses this hop twice. The goals were 4 GiB/s for one stream, 0.4 core-seconds per GiB written and
read back, the page cache's speed from 16 MiB up, under 1 ms extra for a file of up to 1 MiB, and a cold open under 100 ms.

Method: `ClientBenchmark` in `system-tests`, one node with everything in local memory, one thread, 64 KiB calls. The 32-core
VM was shared with builds and tests (load average 45 to 200), so rates and latencies are pessimistic, and differences under
20% mean little. The node's CPU includes the copy into staging. The first 3 GiB of each JVM, which pay for compilation, are
left out; they cost 1.2 to 3.1 core-seconds per GiB.

## Unix socket against shared memory

Commit ed4cb85 runs both: `-Dspongepool.experiment.threshold=999999999999` stays on the socket. Two pairs of runs, the first
at load 58 and the second at load 198, with two passes each:

| | Socket | Shared memory |
|---|---|---|
| Write, GiB/s | 2.0–2.2; 1.9 | 3.3–3.7; 2.0–2.5 |
| Read, GiB/s | 2.7; 2.3 | 5.0–5.9; 3.7–4.1 |
| Client, core-seconds per GiB | 0.47–0.52; 0.49–0.51 | 0.34–0.35; 0.27–0.29 |
| Node, last pass | 0.56; 0.62 | 0.57; 0.55 |
| 1 MiB file, ms (page cache 0.4–0.5) | 1.3; 1.4 | 0.9; 1.2 |
| 16 MiB file, ms (page cache 7–11) | 16; 19 | 8.7; 12 |
| 64 MiB file, ms (page cache 27–36) | 54; 72 | 28; 40 |
| Whole session with one 2 MiB; 8 MiB; 32 MiB file, ms | 7; 15; 40 | 18; 27; 48 (mapped after 1 MB) |

The worst later runs with shared memory wrote 1.5 GiB/s, read 3.2 GiB/s, and took 1.2 ms for 64 KiB and 2.3 ms for 1 MiB.

Shared memory is faster per byte, but creating it costs about 10 ms. So a session starts on the socket and switches after
16 MiB. The socket path must exist anyway, for containers without the mount and for a full tmpfs. Shared memory also lets
read-ahead complete while the task computes, with no client thread.

**The CPU goal is missed: 0.8 to 0.9 in the better runs and 1.3 in the worse.** A profile attributes 21% to the node's
`pread`, 12% to its copy for reads, 12% to the client's two copies, 14% to its two checksums, and 17% to wake-ups. At
the measured single-thread limits, those copies and checksums alone take about 0.5. One stream's writes are limited by that
`pread`, since a file's appends apply one at a time, and miss 4 GiB/s.

Mapping the append area would halve the `pread` share, but a client could truncate the file and fault the node. A sealed
`memfd` would be safe, but Java 17 cannot receive a descriptor. That is the next step once the client may call native code.

## Tried without a clear gain

| Change | Result |
|---|---|
| Reads of 256 KiB, 512 KiB, 1 MiB (one run each) | 4.0, 4.1, 4.4 GiB/s. 512 KiB stays, to keep one reader at 2 MiB |
| A copy thread keeps the next copy and wakes no other (three alternating pairs) | Node CPU 0.63, 0.51, 0.62 against 0.67, 0.57, 0.68; the same rate. Not kept, since it also delays parallel work; worth repeating on a quiet machine |
| Two threads copy half of an append each (three pairs) | 2.3, 3.2, 1.9 GiB/s against 2.3, 2.0, 2.1, and about 0.05 more CPU. Not kept |

## No I/O thread

A waiting caller selects for all callers of its session, so a 4 KiB file is written, read and deleted in about 0.1 ms (page
cache 0.06). A channel in non-blocking mode is not closed by an interrupt, which removes the usual reason for a thread. One
lock covers the copies too: that limits a session to one core, and makes it safe to unmap buffers and to take them from idle
streams. One-byte calls pay for it, at about 30 MiB/s; 100-byte calls reach 0.7 to 1.6 GiB/s.

## Buffer shares

At first a writer's share was the pool divided by the writers that held a buffer. With 500 writers the early ones filled
the pool, their eviction reset the count, and the cycle repeated: 62 MiB/s with 1,000-byte records. Counting open writers
gives 812 MiB/s. A share doubles while no other stream asks for one, so one busy stream among many idle ones stays fast.

5,000 interleaved streams have 4 KiB buffers and are bound by the cost per request: 38 MiB/s written and 118 MiB/s read.
Their 64 KiB staging slots also exceed the staging size, so the node compacts partial slots. Requests that carry
several files' blocks are the untried remedy.

## Cold open

It took 70 to 187 ms under this load. A wrong guess: the first client read `/dev/urandom` and avoided lambdas. The class
loading log showed that the JDK's selector and Unix socket classes start both `SecureRandom` and the lambda runtime anyway,
which was about half of the client's time, so the plain code is back. In that log the reply of a new node took another 34 ms.

## Interrupts while mapping

A test found a 32 MiB read area still mapped after its session had closed. Clearing the interrupt status before
`FileChannel.map` was not enough: an interrupt during the call makes it throw after the file is mapped, and nothing can
unmap it then. Under constant interrupts, 561 of 5,000 calls failed and 244 mappings leaked. With the call on a
short-lived thread of its own, none did. The read area is also freed when mapping the append area fails.
