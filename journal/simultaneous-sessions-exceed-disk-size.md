# Many new sessions can exceed `disk.size` (open)

- **Found by** the author of the [expiring grants](idle-grants-refuse-writes.md), a model.
- **Symptom.** 64 sessions that opened while their node was paused stored 769 MiB under a `disk.size` of 300 MiB.
- **Cause.** Each new session takes the initial grant, a sixteenth of the room, without a request. Tasks see the free space of a file
  system, but not the room under `disk.size`.
- **Tried.** The grant now shrinks with the number of registered sessions, which does not cover those that open within one update
  of it. No initial grant under `disk.size` was rejected, because a small spill would then wait for a hung node. A lower bound on the
  free space was rejected too, since other jobs' writes would end the grants. A fixed number of tickets that sessions claim was not built.
- **Tests.** The case `simultaneous-sessions-exceed-disk-size`, which is expected to fail.
