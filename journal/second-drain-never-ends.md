# A second drain stalls in a small cluster (open)

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** The drain made no progress and named no cause, although the other lenders were 97% free.
- **Cause.** A stripe leaves out one machine, which the first drain uses. With the owner's disk full, no machine is left for the
  second, and nothing makes a stripe narrower.
- **Test.** The case, which is expected to fail.
