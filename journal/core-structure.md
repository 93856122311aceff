# Structure of the core

**Problem.** The protocol must run unchanged in a simulator, and payload work must stay off its one executor.

| Decision | Alternative | Reason |
|---|---|---|
| The node treats files as opaque bytes. The client checks blocks, and asks for a verified read after a mismatch | The node verifies every read | No checksum work on the node's read path, and sub-chunk reads need no block layout there |
| Staging and local memory share one store | Two stores | A move to local memory is a log record, not a copy |
| A stripe is one log record, written when all members are stored | A record for each member | A restart has no partial stripes; reconciliation removes the orphans |
| Sequence numbers start from an epoch for each process start | Logging allocated numbers | No log write before a put |
| Timeouts that blame a peer count only this process's running time | A grace period after a detected pause | One rule covers leases, requests and repair |
| An overdue request sends a probe before it hedges | Hedging on latency alone | At the peak all disks have queues, and a rebuild reads 8 chunks from them |

None of the alternatives was built.

## Mistakes that the independent checks found

- A stripe could span every machine. With the owner's disk full, repair then had no destination. Stripes now leave one
  machine out.
- A holder kept unreadable copies in its inventory, so nobody repaired them. The first fix added `DiskScrubber` and never
  instantiated it. It compiled and passed lint; only simulator seeds beyond the CI set showed the loss.
- "Unreachable for a lease" was taken as proof of loss even when the owner itself had been cut off (seed 3378).

[history-checker.md](history-checker.md) and the simulator's entries have the complete lists.
