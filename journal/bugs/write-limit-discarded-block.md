# A savepoint did not recover from a limit on writes

- **Found by:** Independent testing of migrations and imports (a model). Every release has the bug.
- **Symptom:** After 53200 or 54000 from a large write, `ROLLBACK TO` succeeded, but each later statement repeated
  the error, and the block's earlier writes were gone.
- **Cause:** The session discarded its attempt after any error of the transaction layer but a lock's or a key's.
- **Fix:** The limits on size, memory and disk space end only the statement. They leave the write buffer valid.
- **Regression:** [Refused rows stayed in memory](refused-rows-stayed-in-memory.md).
- **Cost:** A failed block with a savepoint keeps the memory and temporary files of its writes until it ends.
- **Test:** `tests/cluster/transactions/test_savepoints_after_limits.py`.
