# Tasks that start together exceed `disk.size`, and `disk.reserve` on btrfs (open)

- **Found by** an independent tester of the fixes of space, a model.
- **Symptom.** With a running node, 48 sessions stored 1,141 MiB under a `disk.size` of 512 MiB. On btrfs, they left 250 MiB of a
  `disk.reserve` of 1,024 MiB.
- **Cause.** That of [the same fault with a paused node](simultaneous-sessions-exceed-disk-size.md): initial grants are not charged. The
  client's own check uses `statvfs`, which on btrfs does not show buffered writes.
- **Considered, not built.** A budget in each JVM would pass these cases, but not bound separate tasks. Ticket files would, but a small
  spill that finds no ticket must then wait for the node, the node must recover dead tasks' tickets, and clients of 0.2.0 take none.
- **Tests.** The cases `session-burst-exceeds-disk-size` and `btrfs-session-burst-uses-disk-reserve`, which are expected to fail.
