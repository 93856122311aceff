# `reclaim --wait` waited for the end of a drain

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** The command did not return while a drain waited for an owner, although the memory was back.
- **Cause.** It waited for the state to change.
- **Fix.** During a drain it waits until the resident lent bytes are at most `--keep`.
- **Tests.** `AdminCommandsTest.reclaimDoesNotWaitForTheEndOfADrain`, and the case.
- **Cost.** None.
