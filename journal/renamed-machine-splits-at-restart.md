# A renamed machine's nodes can have two machine ids (open)

- **Found by** an independent tester of the last fixes, a model.
- **Symptom.** One of a renamed machine's two nodes restarted. `--wait-healthy` passed, and the machine's crash lost 5 to 14 MiB.
  Release 0.2.0 does the same.
- **Cause.** The default machine id is the host name at each node's start.
- **Failed attempt.** Keeping the id with the log passed this case, but [split the machine](pinned-name-splits-machine.md) for a
  node that starts new.
- **Not tried.** An id that a machine's nodes share and that a rename does not change.
- **Test.** The case, which is expected to fail.
