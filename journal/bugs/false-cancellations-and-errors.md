# Four statements got an error without a cause

- **Found by:** Independent testing of clients, schema changes and storage (models).
- **Symptom:** A rerun of a pipeline of short statements got 57014 from `statement_timeout`. A
  cancel request sent while the session was idle after a Flush cancelled the next statement.
  Changing the primary key of a row that a `NOT VALID` foreign key exempts got 23503. `ROLLBACK TO`
  did not recover from an oversized key.
- **Cause:** A rerun kept one start time. The cancel flag was cleared only after a Sync. A moved row
  was checked like a new one. Every error of the transaction layer but a lock's ended the
  transaction.
- **Fix:** Each statement of a rerun has its own timeout, while a single statement's covers all its
  runs. The flag is cleared after every idle period. A moved row is exempt unless its transaction
  wrote it before or a validation is running. An oversized key ends only its statement.
- **Cost:** None.
- **Tests:** `tests/cluster/queries/test_false_errors.py`.
