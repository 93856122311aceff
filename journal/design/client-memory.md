# Memory between clients and their node

**Problem.** Each session could take 48 MiB in its JVM and as much in the node. 64 writers got a node of 1 GiB killed, and
eight merging sessions raised a JVM from 36 to 360 MiB. Readers evicted each other in LRU order, so a merge of 5,000 runs
fetched bytes three times. [client-transport.md](client-transport.md#protocol-3-java-8-and-a-shorter-start) has the method,
and its warning about the load applies here.

## The node

One rule serves shared memory, appends and replies: a connection may take more while it holds less than is free. It needs
no count of active connections, and always leaves room for one more.

| Option | Outcome |
|---|---|
| Credits in the protocol | Released clients would ignore them. The node stops reading instead, which works for both |
| Memory that the client creates | It would be charged to the task, but the node could not keep it from filling the tmpfs |
| Keep version 2's shared memory within the budget | It is 16 MiB at once and is never returned by an idle session. Refused instead; those clients use the socket |
| Drop an untaken reply and read it again later | A file can be deleted in the middle of a frame. The node disconnects the stalled client, which replays |

64 tasks that write 48 MiB each to a node in a 1 GiB cgroup now finish, with no kill.

A bug of the first version: replies share a buffer, and the node freed their windows only when the whole buffer was written.
A client that had the first replies then seemed to exceed its window, and was disconnected again and again; a merge took 28 s
where 3 s was normal.

## The JVM

One lock guards the bookkeeping of all sessions, and each stream has its own for copies. Memory comes in segments of 1 MiB
that stay mapped while a buffer refers to them, so a lost connection needs no copy: its segments are only retired. A quarter
of the limit is never shared, so that one session cannot pin what the others need. One connection for all sessions of a JVM
would have shared segments too, but one session's back-pressure would then stop the others' reads.

10,000 readers with two blocks each would need 80 MiB. So each keeps only its current block, and the rest of the memory goes
to the readers in the order in which they began that block, which in a merge is about the order of need. Eviction picks a
random stream, since LRU picks the one that is needed next.

At first, read-ahead filled the memory before a merge had opened all its runs, and 3.5% of the bytes were fetched twice.
Reserving a page for each unread file brought that under 2%, which `ClientMemoryTest` checks.

1,000 MiB in 4,099-byte reads on 8 nodes, about three quarters of it in remote memory; seconds to read, two JVMs each, load 200
to 470:

| Variant | 100 runs | 1,000 | 10,000 |
|---|---|---|---|
| Protocol 2, with the released nodes | 1.1, 1.1 | 4.8, 3.7 | Not run |
| Protocol 3 | 0.72, 0.76 | 2.0, 1.7 | 4.7, 4.6, 4.5, 4.5 |
| Batches of 256 requests, not 64 | | | 4.3, 3.9 |
| Each reply wakes the receiving thread | | | 4.3, 5.5 |
| A limit of 256 MiB, with reads of 16 KiB | | | 3.2, 3.0 |

**The goal of twice the time of 100 runs is missed**: it is 2.5 times at 1,000 runs and 6 times at 10,000. Each 4 KiB is one
request, at 18 µs, and the profiles of both sides are flat. Even four times the memory does not reach the goal. Requests that
carry many files' ranges, and a node that serves them without a callback chain for each, are untried.

## Calls longer than a stream's share

With 2,000 readers and calls of 64 KiB, as the adapters make, each call was eight requests of 8 KiB. Such a call is now read ahead whole, for
the readers whose turn comes next, and its last block moves to a page of its own. Seconds to read 1,000 MiB from remote memory on a quiet
VM with 8 cores, warm rounds; the nodes differ too:

| | 100 runs, 4 KiB calls | 2,000, 64 KiB | 32, 1 MiB | 10,000, 4 KiB |
|---|---|---|---|---|
| cb174c9 | 0.81, 0.63, 0.64 | 5.7, 4.7 | 0.67, 0.59, 0.60 | 3.4, 3.5 |
| Whole calls | 0.83, 0.66, 0.61 | 1.5, 1.2 | 0.57, 0.62, 0.40 | 6.0, 6.5 |

The last column was a loss. Alternating on the same new nodes, at a slower time of that VM, it took 5.3 to 6.0 s with the old client,
7.5 and 7.8 s with whole calls, and 5.2 to 6.1 s once calls of up to 8 KiB kept the old rule. **10,000 runs still miss the goal**: they are
250,000 requests and 130,000 gets.

## Bounds in detail

All sessions of a JVM share one limit for their off-heap buffers, shared memory included: **64 MiB**, or two thirds of the
heap size if that is less. `-Dspongepool.client.memory.mib` sets it, from 8 to 512. Each class loader that loads the client
has its own. Streams share the limit, so reads get slower with over 4,096 open at once, and fetch bytes twice with over 16,000.

Buffers that are not in shared memory count toward `-XX:MaxDirectMemorySize`. Unused ones are freed after 2 s. Java 24 and later
then print one warning, unless the JVM has `--sun-misc-unsafe-memory-access=allow`.

On the heap, the client takes 1 MiB for each GiB in the task's own files, and up to 128 KiB for each stream, within 64 MiB or an
eighth of the heap. A session has two daemon threads and two descriptors, and about 40 more descriptors at 4 GiB of its own files.

For a second after a refusal, or until a file is deleted, the session's other streams overflow too.
The client may write to `overflow` from its own thread, and neither flushes nor closes it.

`close()` of a file under 1 MiB usually does not wait for the node. The client keeps those bytes until the node has them, and for good if
the node refuses them. Such bytes take at most a sixteenth of the memory limit. Call `sync()` first to wait.

A session beyond a limit keeps its initial grant. The first call that needs the node fails, or overflows. The initial grant is
smaller on a worker with little memory or disk space, and the pages of own files are charged to the task's cgroup.

All connections share `client-buffer.size`.

| Part | Holds | When it is used up |
|---|---|---|
| 3/4 | Segments | `CREATE_SEGMENT` is refused. That also happens if segments have a quarter of the tmpfs, or if its free space is under `staging.size` plus 64 MiB (at most half its size) |
| 1/8 | Bodies of appends that wait for staging | The node stops reading the connection at the next such append, and sends heartbeats |
| 1/8 | Replies that the client has not taken | Further reads of that kind wait |

A connection gets more of a part only while it holds less than is free, so busy connections have equal shares and leave
one for the next. A client that stalls for 2 s with a half-sent append or untaken replies, while another waits that holds
nothing, is disconnected and reattaches later. That spares processes that the node cannot see, whose sessions would end.

The parts can be exceeded by one request each, and appends by one more for each of the node's 8 threads. Besides that, a
connection takes up to 512 KiB of kernel buffers and about 200 bytes for each unanswered request.

A client of version 2 gets no heartbeats, so it fails if the node cannot take any of its appends for 60 s.

## Tasks' own files on the node's side

The grant file leaves out failed and full disks, and those over `disk.max-lend-percent` while others remain.
After 5 s without a
write, the node unlinks the files of unknown sessions, which does not harm a live task. It [syncs](own-files-at-the-peak.md) a segment that has had no
write for 28 s, and after a failure leaves that disk out for at least 10 minutes.
