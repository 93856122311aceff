# `report` overestimates the gain for Hive's windows (open)

- **Found by** the comparison of [its model](../design/spill-report.md) with the engine benchmarks, by a model.
- **Symptom.** The estimate is 30 s, and the measured gain 7 s.
- **Cause.** The model reads every spilled byte back from the disk. Stock Hive reads almost none from there, and no log says so.
- **Why it has no case.** The expected value is the difference between two jobs of over a minute each, whose times vary by 11 to 15 s
  ([performance](../design/results-0.2.0.md#whole-jobs)). That is neither short nor deterministic. A written log with a fixed expected
  value would only repeat the model's formula.
