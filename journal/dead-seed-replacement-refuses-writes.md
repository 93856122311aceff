# Replacing a dead only seed splits the cluster (open)

- **Found by** an independent tester of the later fixes, a model.
- **Symptom.** During the rolling restart, `--wait-healthy` passes with 2 of 5 members, and a write is refused with 1.5 GiB free.
- **Cause.** Only a former seed that answers knows the nodes that have not restarted.
- **Not tried.** Storing the members' addresses across a restart.
- **Test.** The case, which is expected to fail.
