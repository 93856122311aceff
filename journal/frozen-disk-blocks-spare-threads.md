# A frozen disk takes all spare threads at the thread limit (open)

- **Found by** an independent tester of the later fixes, a model.
- **Symptom.** A node could start no thread, and the disk with two of its three directories was frozen. A write hung for over 75
  s, or was refused. Either fault alone passes.
- **Cause.** The pools of that disk block all four [spare threads](thread-limit-hangs-node.md).
- **Not tried.** A spare thread for each directory.
- **Tests.** The case, which is expected to fail.
