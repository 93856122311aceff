# The disk mirror took 128 MiB of `disk.reserve`

- **Found by** a [run of all cases](../design/all-cases-and-seeds.md), before the release. 0.2.1 did not have this bug.
- **Symptom.** After a refused write, 900 MiB of a reserve of 1,024 MiB were free, and 129 of 256 MiB in another case.
- **Cause.** A writer that waits for room stages nothing, so it counts as idle, and all of staging was copied to the full disk. The mirror
  checked the free space only at its start.
- **Fix.** The mirror's thread samples the free space after each pass. Copies of chunks leave 32 MiB above the reserve, and are deleted below that. The
  disk store then expects the freed bytes, so that no write is refused before its own sample shows them. A mirror on a full disk moves once another
  disk has proven to have room. The log may still take the reserve.
- **Options rejected by reading.** Without the 32 MiB, a copy could keep the room that its own chunk needs. Stopping a full mirror before its successor exists
  would leave a node with one disk without a current log for 20 s.
- **Tests.** `DiskMirrorWriterTest.copiesOnlyLogIntoReserve`, and the cases `fast-spill-uses-disk-reserve`, `initial-grants-use-disk-reserve` and
  `full-disk-stops-disk-mirror-copies`. No test shows that a refusal waits for the freed bytes.
- **Cost.** One `statvfs` for each pass, outside the core executor.
