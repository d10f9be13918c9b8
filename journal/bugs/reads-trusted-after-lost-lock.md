# Two holders of one row lock committed after a change of sequencer

- **Found by:** Independent checking of histories, and testing of isolation and locks (models).
- **Symptom:** A `READ COMMITTED` block took its lost lock again, and committed on rows from before another holder's commit.
- **Cause:** Four gaps. Queries were validated only for locks from `FOR UPDATE`, not for a write's, which `FOR UPDATE` may
  reuse. The next query had its snapshot before the new grant. An open cursor went on reading its old snapshot. And
  [long blocks](long-block-missed-deleted-row.md) missed a deletion.
- **Fix:** Locks are taken again only between statements; a running statement is retried first. `revalidate_reads` then
  compares every read of the block, and marks every view. A frame refuses a marked view, which `get_visible_snapshot` asserts.
  A portal that its client cannot have observed gets a new view instead.
- **Failed attempt:** 747c404c kept the snapshot after the new grants, and validated later reads against it at the commit. The client
  still received the stale rows, and a write's lock was not covered.
- **Missed at first:** Independent testing (a model) lost an update through `UPDATE ... RETURNING` and `ROLLBACK TO`. A read-set omits written keys, and undone
  statements were not validated. They now are, also for a migration (`test_reads_of_undone_writes.py`).
- **Rejected, without code:** Deleting reacquisition fails every open block at each rolling restart. Validating within a statement
  misses a key that the statement has just written, because a read-set omits written keys.
- **Cost:** More 40001 after a failover: for a block that has only written, if a row that it read has changed; for a fetch from any cursor that was open;
  and for a running `COPY FROM`.
- **Tests:** `tests/cluster/locks/test_lost_locks.py`, `tests/cluster/promises/test_promise_locked_reads.py`.
