# A read-only block with a cursor and a free lock never committed

- **Found by:** Independent testing of cursors (a model). No release has the bug.
- **Symptom:** `BEGIN READ ONLY`, `DECLARE`, an advisory lock and `FETCH ALL` got 40001 at `COMMIT` on 30 of 30 attempts
  while the cursor's table changed.
- **Cause:** The [unread cursor keeps the snapshot](free-lock-changed-cursor-rows.md), so the commit certifies the
  reads, which at `SERIALIZABLE` included the cursor's. A read-only block takes no implicit lock, so no retry won.
- **Fix:** A read-only block records that cursor's reads as at the lower levels. They are certified only if it writes,
  which a rollback of `SET TRANSACTION READ ONLY` permits.
- **First attempt:** It covered only the first `FETCH`, in case the cursor's own query took the lock. A second test run showed that
  index scans and joins still starved. PostgreSQL too keeps a cursor's snapshot whatever locks its query takes.
- **Left:** A block that is not `READ ONLY` can need five attempts, and if it writes nothing it loses for as long as the rows keep
  changing (an expected failure). Before, it committed, but its cursor showed later rows.
- **Tests:** `test_cursor_beside_free_lock.py`, `test_read_only_block_certifies_only_reads_under_lock` and
  `test_write_certifies_rows_fetched_in_read_only_savepoint`.
