# VACUUM FULL evaluated the checks of the first key column

- **Found by** independent testing of table storage (a model).
- **Symptom:** 42883, 0A000 or 23514 for rows that were valid when they were written.
- **Cause:** it is an online rewrite of that column to itself, and the mirror checks a rewritten column.
- **Fix:** a rewrite that keeps the value and the type evaluates no check.
- **Rejected:** calling `can_mirror_column`, the reported cause. It is always false for a clustered key.
- **Cost:** none.
- **Test:** `test_vacuum_full_evaluates_no_check`.
