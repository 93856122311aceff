# Workers that lost their names counted as one machine

- **Found by** an independent tester of the last fixes, a model.
- **Symptom.** Three workers became `localhost.localdomain` and restarted. A write was refused with 900 MiB free. Release 0.2.0
  does not have this bug.
- **Cause.** The machine id [follows the host name](pinned-name-splits-machine.md), while the addresses stay. Duplicate names are
  detected only by a conflict of addresses.
- **Fix.** The id does not follow to a name with `localhost`, which identifies no machine.
- **Limit.** Machines that are renamed to one other name still count as one. That cannot be told from nodes of one machine, and it
  is the safe error.
- **Tests.** That of [a split machine](renamed-machine-splits-at-restart.md), and the case.
- **Cost.** None.
