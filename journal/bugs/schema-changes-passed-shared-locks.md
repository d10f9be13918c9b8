# Schema changes passed shared table locks, and lost their own

- **Found by:** Independent testing of isolation (a model).
- **Symptom:** `TRUNCATE` and `ALTER TABLE` did not wait for `LOCK TABLE` in `SHARE` or `ROW SHARE` mode. After a rollback to a later
  savepoint, writers no longer waited for an `ALTER TABLE`. The other transaction got 40001.
- **Cause:** A change takes the table's key in mode `share`, which conflicts with neither mode, and a writer took its own `share` for
  `row_exclusive`. A change's lock did not advance the position that savepoints record.
- **Fix:** Both modes also request the key of a referenced table. Every lock has a position of its own. At `READ COMMITTED`, a `LOCK TABLE`
  that has waited for a change runs again.
- **Cost:** One more request, whose reply is not awaited.
- **Test:** `tests/cluster/locks/test_lock_lifetimes.py`.
