# The copy of the log exceeds `disk.size` (open)

- **Found by** an independent tester of the core, a model.
- **Symptom.** After 200,000 small files, a node with `disk.size = 32m` had 44 MiB, of which 11 MiB were the copy of its log.
- **Cause.** Nothing counted the copy toward `disk.size`. It also grows after chunks have filled the disk, with each chunk that goes to
  another node.
- **Partial fix.** `SegmentStore.setAuxiliaryBytes` counts the copy's whole mebibytes toward `disk.size`, so new chunks and the budget of
  the copies of staging leave it room, and an excess ends as chunks are freed. That does not stop its growth on a full disk.
- **Options.** Stopping the copy would lose data with the tmpfs, and room for the longest log would cost 1 GiB. Beside the socket, it
  could fill `/run`. Moving local chunks to other nodes as the copy grows was not built.
- **Tests.** `SizeCapTest` and `LogRestorerTest.reportsLengthOfCopyInWholeMebibytes`. The case `log-copy-exceeds-disk-size` is expected to fail.
- **Cost.** Chunks have as much less of `disk.size`.
