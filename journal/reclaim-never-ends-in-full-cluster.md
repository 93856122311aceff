# After a failed write-back, a reclaim in a full cluster never ended

- **Found by** an independent tester of earlier bugs, a model.
- **Symptom.** A lender's disk failed for 10 s of a reclaim. 21 of 63 MiB were still cached after 120 s.
- **Cause.** Refused pages stayed until their chunks were repaired, for which the owner had no room.
- **Fix.** 30 s after the last failed write-back, a directory that works [writes them
  again](restart-forgets-refused-chunks.md), and can then drop them. The copies still count as unreliable until they are
  repaired. The case's cache was empty after 32 s.
- **Tests.** `UnconfirmedPageTest.writesRefusedSlotsAgainAndDropsThemOnceDiskHasRecovered`, and the case.
- **Cost.** A disk that passes test writes but refuses chunks fails again every 30 s while it has such pages.
