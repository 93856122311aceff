# A kill right after the removal of the tmpfs files loses staging (open)

- **Found by** the developer of the [log's copy](kill-after-tmpfs-removal-ends-sessions.md), a model.
- **Symptom.** The session is restored, but bytes that were only in staging give `DataUnavailableException`. A tester also lost
  chunks that a full thin volume had refused, whose markers were on the same tmpfs.
- **Cause.** Staging has one copy, which only the running process can write again.
- **Not tried.** Copying idle staging to a disk in the background, which would narrow the loss to the last writes.
- **Test.** The case, which is expected to fail.
