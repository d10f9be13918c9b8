# A lagging node typed a write's parameters from the old schema

- **Found by:** Independent testing of sessions and drivers (a model).
- **Symptom:** After an acknowledged change from `date` to `timestamp`, a new asyncpg statement on
  another node stored midnight, for as long as the driver cached it. So did `PREPARE`, and the retry
  of a block. A value for a widened column got a false 22003, and a described `RETURNING *` a false
  0A000.
- **Cause:** The types were fixed on a lagging snapshot, and outlived the transaction that
  certification then aborted. An error in Bind was confirmed without the plan's catalog reads.
- **Fix:** `statement_types.cc` fixes a write's inferred types only after a barrier, at `PREPARE`,
  Describe, or the first Bind of a named statement. Inside a transaction it confirms the catalog
  reads alone. An undescribed unnamed statement relies on certification: only a commit keeps its types, and a portal whose parameters have the old types gets a conflict.
- **Rejected:** A barrier in every Parse would double the latency of drivers that use unnamed
  statements.
- **Cost:** One round trip between sites for each prepared write. A driver that describes every
  statement, as asyncpg does without its cache, pays it for every write.
- **Tests:** `StaleTypesTest` and `tests/cluster/clients/test_lagging_parameter_types.py`.
