# A restarted node missed the pages that a paused task had allocated

- **Found by** an independent tester of the fixes of space, a model.
- **Symptom.** The directory reached 875 MiB under a `disk.size` of 800 MiB.
- **Cause.** The [measurement after a restart](restart-forgets-own-files.md) left out holes. A task allocates pages ahead for each open file,
  and fills them without a further grant.
- **Fix.** A segment counts up to the end of its data. It counts at most twice its data, so that a sparse file cannot withhold the disks.
- **Not covered.** The pages after a segment's last data, at most 4 MiB in each, since its length does not show them.
- **Tests.** `ForeignFilesTest`, and the case.
- **Cost.** None.
