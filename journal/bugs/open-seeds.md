# Simulator seeds that violate a check (open)

- **Found by** the [search for release 0.3.0](../design/all-cases-and-seeds.md). None was shown on real processes, and none loses data. No fix was tried, and no check was relaxed.
- **Test.** The case `open-seeds` replays 58723, 26192, 41130, 3857 and twenty seeds with the short backing time, and is expected to fail. Any change of the core can reorder their events, so the runner only reports a pass.

| Seeds | Check | What happens | Cause |
|---|---|---|---|
| `discard-seeds` 22939 and 80943, `reserved-seeds` 73370 | P8 | An owner puts two members of a stripe in one rack, although its own disk has room for 3 to 15 chunks | The owner has degraded stripes and reports no available space. That fits its reserve for repairs, which the checker does not model |
| `seeds` 58723 | P8 | The same, with room for 3 chunks and no degraded stripe | Not found |
| `reserved-seeds` 31031 | P8 | The same, while the second of two other machines with room has 64 KiB | Not found. Nodes report only every 10 s in this seed |
| `reserved-seeds` 26192 | P8 | An owner commits a move 0.7 s after another node has changed its rack | P8 exempts a changed rack, but the checker does not if the owner's own disk has room |
| `reserved-seeds` 41130 | P4 | An owner refuses an append, although its own disk has room for 2.5 chunks | It reports no available space. The reason was not found |
| `reserved-seeds` 91405 | P4 | The same, with room for 4 chunks | Not looked for |
| `reserved-seeds` 91135 | P3 | A lender keeps 48 KiB of page cache 120 s after a reclaim, and lists no problem | Its disk writes 40 KiB/s, and has twice counted as failed because no write completed for 30 s. Whether P3's exception for failed write-backs covers those pages was not checked |
| `seeds` 3857, `reserved-seeds` 81272 | Health | A check passes 41 s after a node with degraded stripes was cut off from all others | Its leases have just expired, so no other node holds its chunks, and `HealthCheck` ignores it by design. The checker exempts only a fault's target, and here the targets were the other nodes |
| 7 of `discard-seeds` 0 to 199, with `-Dspongepool.backing-seconds=2` | P7 | A node starts a write with up to 5% more unwritten bytes than its disk writes in 2 s | All seven are in the node's first 100 ms, when the budget probably still rests on a guessed rate |

## Earlier seeds that the search no longer shows

Seeds 0 to 99,999 of `seeds` at dfacbddb had five violations, which also fail at cac0a257. Nothing was fixed for them. Later changes reordered their events, and
the new search has none of either kind.

- **Seed 40323, P4.** The owner refused an append 10 s after its disk's fault had ended. The disk wrote 152 KiB/s, so write-backs
  from before that end went on failing for 5 s and undid a recovery. The owner waits only 10 s for a failed directory.
- **Seeds 11669, 16280, 25916 and 78685, P3.** A lender had started no eviction 2 s after a reclaim, and was within its limit at most 30 s later. In 16280 an urgent eviction
  already covered the whole excess, but the disk wrote none of it in the 2 s. The other three began 1, 12 and 3 s after a fault's end. The check may be stricter than the promise, as it
  [has been before](../design/simulator.md).
