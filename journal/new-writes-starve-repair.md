# New writes take the room that a repair needs (open)

- **Found by** an independent tester of the core, a model.
- **Symptom.** 64 of 65 stripes stayed degraded, because another task filled the lenders during `repair.delay`.
- **Cause.** The reserve for a repair exists only on the owner's disks, which were full.
- **Not tried.** A margin on holders that only repairs may use.
- **Test.** The case, which is expected to fail.
