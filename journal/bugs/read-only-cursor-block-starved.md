# A read-only block with a cursor and a free lock never committed

- **Found by:** Independent testing of cursors (a model). No release has the bug.
- **Symptom:** `BEGIN READ ONLY`, `DECLARE`, an advisory lock and `FETCH ALL` got 40001 at `COMMIT` on 30 of 30 attempts
  while the cursor's table changed.
- **Cause:** The [unread cursor keeps the snapshot](free-lock-changed-cursor-rows.md), so the commit certifies the
  reads, which at `SERIALIZABLE` included the cursor's. A read-only block takes no implicit lock, so no retry won.
- **Fix:** Until a block writes, it records the reads of a cursor or named portal as at the lower levels: one snapshot is
  serializable without writes. The commit of a serializable block with writes certifies them.
- **First attempt:** It covered only the first `FETCH`, in case the cursor's own query took the lock. A second test run showed that
  index scans and joins still starved. PostgreSQL too keeps a cursor's snapshot whatever locks its query takes.
- **Second attempt:** It covered only `READ ONLY` blocks and `FETCH`, so other blocks without writes and drivers' portals still starved.
- **Cost:** A serializable block that writes can need five attempts, and learns only at `COMMIT` that fetched rows have changed. With
  `quorate.replay_transactions`, the first Execute of a portal is certified like any query.
- **Tests:** `test_cursor_beside_free_lock.py`, `test_read_only_block_certifies_only_reads_under_lock`,
  `test_write_certifies_rows_fetched_in_read_only_savepoint` and `test_only_serializable_write_certifies_rows_of_portal`.
