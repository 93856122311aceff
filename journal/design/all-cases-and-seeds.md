# All cases and the search of seeds for release 0.3.0

CI runs a quarter of the cases, and a few hundred seeds of each kind. The rest had not run since the disk mirror, tenants and reserved memory were added.
They found two bugs of the product, both fixed, and no loss or wrong answer. The machine had a load of 60 to 190 on 32 cores, and the cases had six of them.

## Cases

All 394 ran at 4561ef3f, nine at a time: 358 passed, 10 failed, 25 failed as expected, and `reclaim-keeps-small-chunks` passed unexpectedly.

| Failure | Cause | Then |
|---|---|---|
| `fast-spill-uses-disk-reserve`, `initial-grants-use-disk-reserve` | [The disk mirror took the reserve](../bugs/disk-mirror-uses-disk-reserve.md) | Pass since 20bfc288 |
| `several-disks-delay-refusal`: 15.6 s, against 15 s | Probably the same bug, since staging there is as large as the reserve. Not shown | Passes at d7838e9d and c1e1f711 |
| `hive3-failed-reducer-gives-wrong-count`, `pyspark-abort-kills-executor`, `unknown-hive-version-uses-pool` | Hive 3.1.3, Spark 3.5 and Hive 4.2.0 were not installed | Pass with them, at both commits |
| `compaction-moves-bytes-to-failed-disk`: set-up over 120 s | The case's own search took 32 s of CPU time | It takes 4 s now, and passes |
| `restart-with-full-heap-outlasts-lease`, `stripe-scan-delays-lease-renewal`: 1.2 million files were not written in time | Busy cores. For 100,000 files the node took 13.9 core-seconds with the disk mirror and 12.9 without, and its threads waited 29 s for a core | Pass at d7838e9d, two at a time |
| `port-change-of-all-nodes-loses-data`: 20 nodes restarted in 59 s, not 30 s | Busy cores | See below |

At c1e1f711, 89 cases ran again: eight of those, and those of tmpfs, staging, the log, space, own files, merges and reclaims. 85 passed.

| Failure | Cause | Then |
|---|---|---|
| `full-disks-inflate-release-budget`, `thin-volume-drops-refused-chunks`: writes refused | Other programs had filled the machine's file system beyond `disk.max-lend-percent` at those moments, by samples of `df` | Pass |
| `reclaim-reports-cached-pages-as-returned`: the lender cached too little | The set-up took 15 s, so the lender's first test write found the fault early. d7838e9d does the same | The lender starts last now. Four of four runs pass |
| `port-change-of-all-nodes-loses-data`: the restart took 31 s | Busy cores | Passes alone |

One run of that last case, at d7838e9d, had its first write refused with no room on 19 fresh nodes. That is the symptom of the full file system, but `df` was not
sampled yet, so **its cause is not shown**. Eleven more runs of that set-up had no refusal. No case ran after c1e1f711, apart from those in CI.

Four expected failures need a race or busy cores, and stay listed: `reclaim-keeps-small-chunks` nearly always passes, `lender-delays-other-writers` passes on
an idle machine (0.13 s, then 0.12 s) and fails on a busy one (0.75 s, then 3.95 s), and `idle-sessions-keep-deleted-bytes` and `unseen-refusal-loses-evicted-pages` have each passed once.

## Seeds

100,000 seeds ran in batches of 500, each with its own range below 100,000, on a recent commit. So **no single commit had them all.** All kinds but `basic-seeds` have faults
of racks. No seed had tenants, so `tenant-seeds` was added. It checks the promises, and not the shares or limits.

| Kind | Seeds | Violations |
|---|---|---|
| `basic-seeds` | 10,000 | 0 |
| `discard-seeds` | 20,500 | 2 |
| `reserved-seeds` | 30,000 | 20 |
| `seeds` | 20,500 | 2 |
| `tenant-seeds` | 19,000 | 1 |

| Commit | Seeds | Violations |
|---|---|---|
| 4561ef3f | 6,000 | 1 |
| ae5bff45 | 42,500 | 17 |
| d7838e9d | 17,000 | 2 |
| 2822e963 | 12,000 | 1 |
| c1e1f711 | 7,000 | 2 |
| be0a8b12 | 15,500 | 2 |

| Violations | Result |
|---|---|
| 11 of `reserved-seeds`: lent memory remains after 120 s | The three that were traced were full clusters. ff9df9ca reports such a reclaim as blocked although tasks' deletes lower the excess. The 15,500 later seeds of that kind have one late reclaim, of the page cache |
| `reserved-seeds` 33084: a task never finishes | [A bug of the product](../bugs/summed-memory-hangs-writes.md), fixed in d7838e9d |
| `reserved-seeds` 21273: an uncaught crash signal | The simulator crashed a node within an observer's query. Fixed in bc976010 |
| `tenant-seeds` 54417: a drain never ends | The simulator kept a killed process's pins on reserved memory. Fixed in 2822e963 |
| The other 11 | [Open](../bugs/open-seeds.md) |
