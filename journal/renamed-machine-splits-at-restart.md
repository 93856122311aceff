# A renamed machine's nodes had two machine ids

- **Found by** an independent tester of the last fixes, a model.
- **Symptom.** One of a renamed machine's two nodes restarted. `--wait-healthy` passed, and the machine's crash lost 5 to 14 MiB.
  Release 0.2.0 does the same.
- **Cause.** The default machine id was the host name at each node's start.
- **Fix.** A running node reads the host name every second, so all nodes of a machine follow a rename. Owners repair the stripes
  that then have two members on one machine.
- **Failed attempt.** Keeping the id with the log passed this case, but [split the machine](pinned-name-splits-machine.md) for a
  node that starts new.
- **Rejected.** The boot id or an IP address as the default would differ from the id of a node that still runs 0.2.0, and from a
  `machine.id` that names the host.
- **Tests.** `RestartDependencyTest.machineIdFollowsRenameWithoutRestartExceptToLoopbackName`, and the case. The case had renamed
  only the restarted node's UTS namespace; it now renames that of the running node too, as a real rename does.
- **Cost.** A rename closes each node's connections once. A container with its own copy of the host name still needs `machine.id`.
