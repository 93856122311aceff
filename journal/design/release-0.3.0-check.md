# Independent check of release 0.3.0

The checker wrote none of the product. It listed the promises, recorded clients' calls on real processes while nodes failed, and judged the record.
All nodes and tasks shared four cores of a machine with a load average of 70 to 150, so no figure here is a timing.

**No run returned a wrong byte, and none broke a promise.** Two runs lost bytes in a case that the manual excepts; see [the findings](#findings).

## Promises

| Source | Promise | Evidence |
|---|---|---|
| Brief, P1 | Acknowledged bytes survive the crash, pause or partition of another machine | The checksum and length of every read |
| Brief, P2 | Correct bytes or an explicit error | The same, also after the loss of the task's own machine, and from a lender with an old disk |
| Brief, P3 | A reclaim starts in 2 s, ends in 120 s and drops nothing, also on all lenders at once | Samples of the page cache, the process and the tmpfs |
| Brief, P4 | A write is refused only without room | Every refusal against the free space or the tenant's limit; one probe of full reserved memory |
| Brief, P5 | Chunks are freed within 60 s | Samples after the last task, with killed tasks and an owner that never returns |
| P6 | Any nodes may be killed and started within 30 s | Restarts of an owner, and of all running nodes, during another failure |
| P7 | No process is killed | No node exited by itself |
| P8 | P1 holds through the loss of another rack, and coverage returns | Erased, paused and partitioned racks. Each run's last reads lack a rack |
| `promises.md` | The removal of either tmpfs directory loses nothing; a graceful stop allows that of both | Each of the three, on writing owners |
| `client.md` | Bytes after a discarded prefix stay readable; those in it give a plain `IOException` | Merges with read-once streams and `discardPrefix`, which reopen streams and read in the prefix |
| `memory.md` | Reserved chunks survive a restart, and a reclaim returns their pages. Without a destination it keeps them and shows "Reclaim blocked" | Four reserving lenders, two of them diskless; the probe |
| `tenants.md` | Total and memory limits hold within 10% and 10 s; sessions keep their tenant in a restart | The stored bytes, computed from the calls alone; for memory, the figure in `status` |
| `mount.md` | Overwrites, holes and truncations are exact through faults. A full pool or a dead node sends bytes to local disk. Lost bytes give `EIO`. An ended job's files are deleted | A model of each file, with uncached reads; two mounts whose tenant has both limits |
| `operations.md` | A drained node holds nothing. After `status --wait-healthy`, the next node may fail | The loss of a drained node together with another; the next failure after an old disk |
| `operations.md` | Tasks survive a rolling upgrade from 0.2.1 | `UpgradeCheck` |

## Method

The [history checker](history-checker.md) knew read-once streams, racks and reserved memory, but only one at a time, and neither `discardPrefix`, tenants nor the mount.
It also excuses a rack's loss once the owner has reported any stripe without P8, and any error after an outage of 40 s.

`CombinedFaultCheck` therefore permits no error at all, except at a tenant's limit and on an owner that it has lost on purpose. It has six lenders in three racks,
three owners in a fourth, three diskless nodes, two mounts and ten tasks in four tenants. Each of its 15 kinds of failure overlaps with one of 11 other faults,
except for the two that lose an owner. With even seeds the owners' disks are full. With odd ones, one owner's tasks mostly use their own files.

### The check can fail

`HistoryCheckerTest` has a defective history for each new rule. These bugs were also planted in real nodes:

| Planted bug | Result |
|---|---|
| Two members of a stripe may share a rack | 11 failed reads and writes after a rack's loss (P1) |
| Memory limits are ignored | 512% of the limit (TENANT) |
| A node ignores the other nodes' part of a total limit | **Missed at first.** The rule skipped the 10 s after any fault, which was nearly always. It now skips only faults of the tenant's own nodes: 124% (TENANT) |
| A discard frees a stripe that is only partly in the prefix | **Missed twice,** because read-ahead already had those bytes. The merges now reopen their streams: failed reads within a minute (P1) |
| A truncation in the mount keeps the old ranges | **Missed at first,** as appends refilled them; only the leak showed (P5). With holes and more truncations: stale bytes (P2) |

So the runs before 2822e963 were weaker on discards and total limits, and those before 83637fab on truncations too. The early runs also had fewer kinds of failure; the last two had all 15.

## Runs

The product's commit is the last one before each build. Errors on a lost owner and refusals at a limit are expected, and not listed.

| Check, seed | Commit | Calls | Node faults | GB read | Result |
|---|---|---|---|---|---|
| Combined, 30101 | 4ff242c3 | 19,891 | 11 | 3.7 | Void: two paused nodes stopped gracefully at the moment when the shell that had started the run ended. The checker reported that under P7 |
| Combined, 30202 | 4ff242c3 | 90,083 | 43 | 13.9 | 2 failed reads; finding 1 |
| Combined, 30303 | ae5bff45 | 95,516 | 53 | 14.6 | Pass |
| Combined, 30404 | ae5bff45 | 91,345 | 46 | 14.5 | 9 failed reads; finding 1 |
| Old disks and crashes in a reclaim, 30505 | 6500bdfc | 91,168 | 27 | 14.1 | Pass |
| `UpgradeCheck` from cac0a257, both orders | 6500bdfc | 23,766 | 16 | 5.6 | Pass |
| Combined, 30607 | 83637fab | 254,909 | 42 | 34.0 | Pass |
| Combined, 30708 | 83637fab | 89,008 | 17 | 10.2 | 45 failed reads; finding 2 |
| The same, with simultaneous starts | 2822e963 | 175,664 | 53 | 22.2 | Pass |
| `OverlappingFaultCheck`, 30812 | 2822e963 | 69,832 | 48 | 20.5 | Pass |
| Owners' outages of 42 to 66 s, 30910 | c1e1f711 | 98,002 | 11 | 8.1 | Pass |
| `EnvironmentFaultCheck`, 31011 | c1e1f711 | 16,241 | 13 | 4.2 | Pass |
| Combined, 31113 | c1e1f711 | 290,346 | 62 | 30.3 | Pass |
| Racks, drains and old disks, 31214 | c1e1f711 | 120,105 | 41 | 17.6 | Pass |
| Lost owners, 31315 | f2f3d16c | 29,528 | 9 | 3.2 | Pass |
| **Combined, 32001, after the last fix** | 9d95bbc8 | 294,197 | 57 | 34.5 | Pass |
| **Combined, 32102, after the last fix** | 9d95bbc8 | 215,127 | 53 | 29.3 | Pass |

The longest reclaim took 15 s, the longest cleanup 53 s (the dead owner's leases), and the longest call 24 s, without its own node's outages. A tenant stayed at up to 97% of its
total limit for 10 s. `status` showed up to 143% of a memory limit, but never above 110% for 10 s without a fault.

A one-off probe filled a cluster without any disk, with 896 MiB reserved in uneven racks. The first refusal came with at most 4 MiB of that unused, also right after a delete. A reclaim of all lenders
showed "Reclaim blocked" and kept every byte. After the loss of a lender, a discard made room, and the repair then ended.

## Findings

1. **A graceful stop does not save staging if `disk.size` is full.** The owner was stopped, and both of its tmpfs directories were removed. Its disk mirror had no room for
   16 MB of staged bytes, so reads of those failed, with explicit errors. `promises.md` excepts bytes "for which no disk had room", but `operations.md` said without a condition that a graceful stop adds them; it
   now has the condition. **This is very probably a regression, and is open.** By its code, 0.2.1 then copied staging beside the socket, outside the cap; the disk mirror moves there only
   when its log lacks room. The check now does this only to an owner with room, or to the diskless one, so it is less strict than before.
2. **The check exceeded P6.** It started seven killed nodes one after another on overloaded cores, so the last owner was down for 55 s and its leases expired. It now starts them together.
   The seed was run again after that change.
3. **The extension had loosened the checker:** it accepted `EIO` from sessions too. A reviewer found that, and f2f3d16c restricts it to the mount. The last three runs have the restored rule.

Two drains took 57 s instead of about 13 s. Each followed the loss of an owner, and the one that was traced waited for that owner's lease, as `operations.md` says.

## Not covered

- Separate machines, real link rates, more than nine nodes, and reclaims of more than 256 MiB a lender, so nothing approached P3's 120 s.
- Memory pressure and disk errors together with the new parts. `OverlappingFaultCheck` has disk errors without them.
- Fair shares and weights, which were on but not judged; tenants from YARN or Kubernetes; limits while no tracker answers; a memory limit during a fault, or by another measure than the nodes' own.
- That a discard returns quota in time. The bound for refusals counts a file until its deletion.
- In the mount: other users than root, `mmap`, concurrent calls on one file, and the death of its process.
- The engines, and so the part of P7 that concerns jobs.
- Merges of more than 25 runs under faults.
