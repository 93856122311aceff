# A drained node forgets a seed that is being replaced (open)

- **Found by** an independent tester of the last fixes, a model.
- **Symptom.** It saw 2 of 5 members, passed `--wait-healthy` and refused a write, as with release 0.2.0.
- **Cause.** The fix for [moved nodes](moved-node-stays-in-former-cluster.md) takes every drained node for one that leaves its
  cluster.
- **Test.** The case, which is expected to fail.
