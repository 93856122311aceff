# Wait attribution

## The problem

With the owner's link throttled to 200 Mbit/s, a spill of 2 GiB was blocked for 62 s instead of 2 s. `/health` said `ok`, the log was empty,
and the only figure was one sum, `BLOCKED_MILLIS`. Speed work had the same gap: nothing said which resource a task had waited for, and chunks
that had been evicted still counted as memory.

## The design

Three parties each know one part.

| Party | Knows | Passes it on in |
|---|---|---|
| Holder | How long its disks delayed a put or a get, and whether it read a disk | `PUT_REPLY`, `GET_REPLY` |
| Owner | The transfers on which a request depended | Two header fields of the reply that were unused |
| Client | When the task was really blocked | `REPORT_WAITS`, once a second |

- **A read** takes the proportions of each transfer of its own chunks that ends while it is pending. The rest of its time is CPU. A rebuild is
  charged to its reason, a dead or a slow holder.
- **An append** waits for staging, which all placements share. It takes the proportions in which recent placements spent their time.
  If none has ended for a second, the pending ones decide.
- **Network time** is the local link's unless it is over four times that of the median holder. The share of the time in which the network threads
  waited for a core counts as CPU, and all of it if one of them hardly sleeps, as far as the link is below its configured rate.
- **The client** keeps its blocked time pending until a reply or the state of the connection explains it. Each nanosecond is charged once, so the sum is exact.

## Options that lost

These were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Only the node's time with a pending request | A client reads ahead, so a task that computes would look blocked all the time. It remains the estimate for older clients, and is exact for the simulator's synchronous ones |
| Sampling the state at each tick | Whether a pending get waits for the holder's disk or for a link is known only from its reply |
| One cause in each reply | A wait that is 60% link and 40% disk would always count as link. Seven shares of a byte each fit in one field |
| A further frame before each reply | It allocates in the client, and ends the deferral of short replies |
| Charging an append to the placement that unblocked it | It weights paths by their rate, so the slow path, which fills staging, would get the least |

## What went wrong

All times are from a machine with a load average of 40 to 70 on 32 cores, and only indicative.

| First attempt | Result | Change |
|---|---|---|
| A slow holder was charged only with the excess over four times the median | With one of two holders at 3 MiB/s, 37% of the wait went to the local link, because puts to the fast holder took tens of milliseconds | An outlier is charged with all above the median. The local link then got 15%, and the holder 80% instead of 56% |
| Network time was never CPU | A starved owner delays all holders alike, as a slow link does. This was seen in the design, and not measured | The scheduler statistics of the network threads |
| Those counted only if a thread was runnable 80% of the time | Beside 16 busy processes, CPU got 80% in one run and 59% in another | The run-queue share counts below that threshold too: 89% for writes and 97% for reads, with twice the bytes. Behind a throttled link, CPU then got 23% of the writes' wait instead of 4% |
| The CPU's share ignored the link's rate | With three clusters and 16 busy processes on three cores, 86% of the wait behind a capped link went to the CPU | The CPU's share is at most the unused part of the configured rate |
| A read of a prefetched chunk had no transfer to explain it | With the link at 99% of its rate, a wide merge charged 39 to 44% to the CPU; 82% in the simulator, with reads that take 80% of the link's time | While the session's gets find the link 90% full, unexplained read time is the link's. The largest merges on 50 machines used under 80%, so the CPU was their real bound |
| One fast transfer ended a holder's series of slow ones | One of three slow holders was never named, because a shaper lets a burst pass | A score, to which a slow transfer adds 2 and from which a fast one subtracts 1 |
| A test with one slow holder of twelve | Rebuilds hid it: it caused 4 s of 11.5 s, and the healthy link the rest. The attribution was right and the test wrong | The test slows three holders |
| The tier of a read came from the holder's books | They lag the kernel's eviction by 2 s or more | `getrusage(RUSAGE_THREAD)` around the read tells whether it reached a device. `mincore` needs a mapping, and `cachestat` Linux 6.5 |
| A wait without a pending transfer went to the CPU at each wake-up | Of a node's pause of 4 s, the first 1 s went to the CPU in eight of eight runs, and once 2 s, which failed the test | A silence of over 100 ms stays pending. The fault got all 4 s in eight runs |
| A holder is slow only above four times the median | With a load average of 200 on 32 cores, one of two holders at 3 MiB/s was once charged with only a quarter of the wait, probably because the other one was starved. At 160 it got two thirds. In a second run at about 200, it was not named as a problem, which needs nine times the median | None in the product. The test now runs without other clusters beside it |

Calls on the task's own files were not counted at all. A call of 4 ms or more now counts as the local disk. A descheduled thread or a garbage
collection looks the same. Telling them apart would take two reads of procfs for each call.

## Results

The simulator injects all seven causes, and the causes add up to the task's own measurement to the nanosecond. With real processes:

| Injection | Share of that cause |
|---|---|
| The loopback device of five nodes at 200 Mbit/s, by `tc` | 95%, with the problem "Slow link" in both directions |
| One of two holders receives at 3 MiB/s | 80%, with the problem "Slow holder" |
| The owner's file system frozen for 4 s, with and without own files | 100%, 99% |
| Both holders' file system frozen for 4 s | 99% |
| The owner shares a core with 16 busy processes | 89% of writes, 97% of reads |
| The owner killed, and started after 4 s | 99.7% |

The turn at a peak was injected only in the simulator.

## Cost

One task, a diskless owner and three holders ran on three cores for 30 s, with JFR's execution samples in all five processes. A sample counts if its innermost
frame of the project is in the attribution. JFR sees no kernel time, so the last column scales that share by the share of user time. It is an upper estimate,
because user time includes native encryption and copies. It omits the two `getrusage` calls of each read that is not served inline, and five reads of procfs a second for each network thread.

| Workload | Samples | Of Java samples | User time | Of all CPU time |
|---|---|---|---|---|
| Files of 200 MiB, sequential | 81 of 4,318 | 1.9% | 58% | 1.1% |
| Random reads of 4 KiB | 16 of 1,191 | 1.3% | 67% | 0.9% |
| Files of 4,000 bytes | 30 of 1,869 | 1.6% | 74% | 1.2% |

An earlier run of 20 s gave 1.4%, 2.0% and 1.4% of the Java samples. The owner has most of the cost: 3.5% to 4.6% of its own Java samples. Two changes between
the runs, histograms that exist from the start and a shortcut for no blocked session, gained nothing measurable.

## Limits

- If most holders are slow, that counts as the local link.
- A session that waits for buffers which other sessions hold, in its JVM or in the node, has no request with a cause, and is charged to the node's CPU.
- Bytes of the task's own files count as read from local memory, because the client cannot see the page cache.
