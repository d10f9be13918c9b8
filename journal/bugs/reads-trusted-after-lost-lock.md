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
- **Missed again:** Independent testing of locks (a model) ran a migration step twice. Under the lock it had asked `to_regclass`,
  `information_schema` or a sequence's `last_value`, and `revalidate_reads` compared only rows. It now also refuses what it cannot compare:

  | Read | After a lost lock |
  |---|---|
  | The catalog: names, definitions, routines, roles, privileges, stored settings, temporary objects, and errors about any of them | 40001 unless the catalog version is that of the block's first snapshot |
  | A sequence as a table, any system table or view, a relation's size; also `setval` | 40001, through `record_untracked_access` |
  | Rows of temporary tables | Compared like other rows |
  | `nextval` | Continues. No other session gets that value, and the commit certifies the sequence against `setval` |
  | `currval`, `lastval`, the session's settings | Continue. No other holder can change them |
  | The clock, `pg_blocking_pids`, a refused `pg_try_advisory_lock` | Continue. No row lock keeps them constant |

  Tracking each look-up instead would need every catalog function to record its misses too.
- **Rejected, without code:** Deleting reacquisition fails every open block at each rolling restart. Validating within a statement
  misses a key that the statement has just written, because a read-set omits written keys.
- **Cost:** More 40001 after a failover: for a block that has only written, if a row that it read has changed; for a fetch from any cursor that was open;
  for a running `COPY FROM`; for a block that spans any schema change; and for one that has read a system view, even before its lock.
- **Tests:** `tests/cluster/locks/test_lost_locks.py`, `tests/cluster/promises/test_promise_locked_reads.py`.
