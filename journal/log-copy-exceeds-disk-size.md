# The copy of the log exceeds `disk.size` (open)

- **Found by** an independent tester of the core, a model.
- **Symptom.** After 200,000 small files, a node with `disk.size = 32m` had 44 MiB, of which 11 MiB were the copy of its log.
- **Cause.** Nothing counted the copy toward `disk.size`. It also grows after chunks have filled the disk, with each chunk that goes to
  another node.
- **Options.** Counting it does not stop that growth. Stopping the copy would
  lose data with the tmpfs, and room for the longest log would cost 1 GiB. Moving local chunks to other nodes as the copy grows was not built.
- **Tests.** The case `log-copy-exceeds-disk-size` is expected to fail.
