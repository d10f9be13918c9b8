# A foreign key that failed its validation had already deleted rows

- **Found by:** Independent testing of isolation (a model).
- **Symptom:** An online `ADD FOREIGN KEY ... ON DELETE CASCADE` got 23503, but a concurrent `DELETE` of a parent
  had deleted its children. `ON CONFLICT DO NOTHING` skipped a row for a unique index that was then rolled back.
- **Cause:** Writers obey a pending change, and its removal undoes only the descriptor. `TRUNCATE ... CASCADE`
  had the same mistake.
- **Fix:** A statement that would change or skip a row only because of a pending change waits for its outcome,
  and then loses as in a conflict: an autocommit statement runs again, and a block gets 40001.
- **Cost:** Such a statement waits for the rest of the scan, or for the index's block. The sequencer does not
  know of that wait, so a session that holds a lock gets 55P03 instead.
- **Changed test:** `WritersCheckAPendingPrimaryKeyAgainstCopiedRows` expected the skip during the scan. It now
  expects 55P03 after `lock_timeout`, and the skip after the scan.
- **Tests:** `tests/cluster/schema/test_pending_change_effects.py`.
