# After ROLLBACK TO, a FOR UPDATE cursor returned unlocked rows

- **Found by:** Independent testing of isolation (a model).
- **Symptom:** The block wrote back a fetched value over another client's acknowledged update.
- **Cause:** The first fetch locks and buffers all rows. A rollback released those locks, and kept the older cursor.
- **Fix:** A portal records the lock position after its first row. While it has rows left, a rollback releases only later locks.
  That covers protocol portals and a handler's rollback too.
- **Missed at first:** An error releases the savepoint's locks before the rollback, and did so without that adjustment. Independent testing of
  histories (a model) lost an update that way. `Subtransaction` now computes the position for both.
- **Rejected, without code:** Failing the cursor, which would break the common loop with one savepoint for each row.
- **Cost:** Other locks between the savepoint and that fetch stay as well.
- **Test:** `test_cursor_keeps_locks_of_unfetched_rows` and `test_error_keeps_locks_of_unfetched_rows` in `tests/cluster/locks/test_lock_lifetimes.py`.
