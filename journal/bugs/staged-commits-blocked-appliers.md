# Concurrent commits of over 2 MiB took every node out of `synced`

- **Found by** independent testing of the core (a model).
- **Symptom:** while one large commit was flushed, eight further staged commits stopped the applier of every node for up to 10 s.
- **Cause:** each takes a sealed table, the applier waited at eight, and the final entry of a staged commit passed no admission. Transactions whose fragments had passed earlier all committed together.
- **Fix:** each node admits three transactions at a time to their final entry, at most one per load report, and none at pressure 1. The applier has room for 48 tables, within the same memory.
- **Result:** the slowest small commit of the reproduction took 0.11 s, and 0.33 s beside 24 loaders (one run each).
- **Cost:** at most 40 staged commits a second through each node.
- **Tests:** `LayerStackTest.StagedCommitsAreAppliedBeyondTheFullFlushDebt`, `AdmissionTest.StagedCommitWaitsForThePreviousOnesAndForThePressure`.
