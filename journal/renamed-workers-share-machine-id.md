# Workers renamed to one name count as one machine (open)

- **Found by** an independent tester of the last fixes, a model.
- **Symptom.** Three workers became `localhost.localdomain` and restarted. A write was refused with 900 MiB free. Release 0.2.0
  does not have this bug.
- **Cause.** The machine id [follows the host name](pinned-name-splits-machine.md), while the addresses stay. Duplicate names are
  detected only by a conflict of addresses.
- **Why the change stays.** The bug that it fixed loses data, and this one only refuses writes.
- **Not tried.** The same id as for [a split machine](renamed-machine-splits-at-restart.md).
- **Test.** The case, which is expected to fail.
