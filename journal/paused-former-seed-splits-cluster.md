# A paused former seed is forgotten too early (open)

- **Found by** an independent tester of the later fixes, a model.
- **Symptom.** As with a [dead seed](dead-seed-replacement-refuses-writes.md), after a pause of 65 s.
- **Cause.** `FormerSeeds.onTick` takes a former seed that lists nobody, because it is silent, for redundant.
- **Test.** The case, which is expected to fail.
