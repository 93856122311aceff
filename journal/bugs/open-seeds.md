# Simulator seeds that violate a promise (open)

- **Found by** seeds 0 to 99,999 at dfacbddb. None was shown on real processes, and none loses data.
- **Seed 40323, P4.** The owner refuses an append 10 s after its disk's fault has ended. The disk writes 152 KiB/s, so write-backs
  from before that end go on failing for 5 s and undo a recovery. The owner waits only 10 s for a failed directory.
- **Seeds 11669, 16280, 25916 and 78685, P3.** A lender has started no eviction 2 s after a reclaim. In 16280 it reclaims 10 KiB.
  In 78685 it has just restarted after a write-back error. The causes were not found, and the check may be stricter than the promise, as it
  [has been before](../design/simulator.md). 16280 and 78685 pass at 5d20b8a5, but any change reorders a seed's events, so that shows no regression.
- **A replay at cac0a257** showed that each of those four lenders was within its limit at most 30 s later, far inside P3's 120 s. In 16280 an urgent eviction already covered the whole
  excess, but the disk wrote none of it in the 2 s. The other three begin 1, 12 and 3 s after a fault's end, and have no urgent eviction. In 78685 one starts after 4.3 s.
- **Not fixed, and nothing was built.**
- **Test.** None. The seeds fail at cac0a257, where `OpenSeedTest` expects that. The removal of the health check's probes reordered their events, and they
  pass since then without a fix. New ones need a search of 100,000 seeds, about 11 core-hours, which was not run.
- **Cost.** None.

## A later finding, also open

- **Three of 200 seeds with discards and a backing time of 2 s, P7.** A node adds to its unwritten bytes above their limit. The cause was not
  looked for; the node's first estimate of the disk's rate is a guess. The seeds in the tests use the default of 50 s.
- **Reserved seed 26192 at 40a5a9c5, P8.** An owner commits a move 0.7 s after another node has changed its rack, without having chosen to share a rack. P8 exempts a changed
  rack, but the checker does not if the owner's own disk has room.
