# The holder of a table lock got 53200 for its row locks

- **Found by:** Independent testing of the core (a model).
- **Symptom:** With 300 sessions waiting in `LOCK TABLE`, the holder could not lock 20,000 rows.
- **Cause:** Each locked row divides the table's range, and each part queues every waiting request.
- **Fix:** Rows of a table that the transaction holds in `EXCLUSIVE` mode or stronger need no request.
- **Left:** A weaker table lock, and `SKIP LOCKED`, still lock each row, under the documented limit.
- **Cost:** `pg_locks` does not list those rows.
- **Tests:** `tests/cluster/locks/test_table_lock_waiters.py` and `LockTest.RowsAreLockedAgain*`.
