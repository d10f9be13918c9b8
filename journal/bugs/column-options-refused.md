# A dump with per-column options did not restore

**Found by.** CI, after Debian's PostgreSQL moved to 15.20.

**Symptom.** `ALTER COLUMN ... SET (...)` in the output of pg_dump 17.10 got 0A000.

**Cause.** Per-column options, such as `n_distinct`, were not among the accepted settings that only tune PostgreSQL.

**Fix.** `SET` and `RESET` of them check the column's name and have no effect.

**Cost.** None.

**Test.** `test_dump_restores_into_quorate[postgres-17]`.
