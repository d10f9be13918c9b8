# Refused rows stayed in memory after `ROLLBACK TO`

- **Found by:** Independent testing of imports (a model). No release has the bug.
- **Symptom:** On a disk without room for temporary files, an import with a savepoint per row took 500 MiB under a
  budget of 256 MiB.
- **Cause:** A write was copied to the buffer before the charge or spill that refused it, and a rollback frees no
  memory. Once [savepoints recovered from those errors](write-limit-discarded-block.md), each retry added a row.
- **Fix:** After such an error, the next write repeats the charge and the spill before it is copied.
- **Test:** `test_refused_rows_stay_within_memory_budget`.
