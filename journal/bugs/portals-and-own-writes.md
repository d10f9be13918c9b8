# Portals and locking clauses saw the wrong writes of their transaction

- **Found by:** Independent testing of clients and of write paths (models).
- **Symptom:** An asyncpg cursor saw a `DELETE` made between its Bind and its first fetch. `FOR
  UPDATE` returned a row that its own statement, or a statement after its cursor's `DECLARE`, had
  deleted.
- **Cause:** A portal took its write position at the first Execute. The lock operator ignored writes
  after its statement began.
- **Fix:** Before a write, the session starts every bound query, as `DECLARE` starts a cursor. The
  lock operator skips a row that the transaction has written since the query began.
- **Failed attempt:** It first skipped every row that the statement had written, so a locking
  subquery that streamed into an `UPDATE` of its own table lost rows. Independent testing of locks (a
  model) found that. Only writes before the operator's first output count now, as
  `CursorTest.LockingSubqueryReturns*` shows.
- **Failed attempt:** A started query also kept its plan when a schema error replaced the
  transaction's snapshot, and read dropped storage. It now starts again, as
  `CursorTest.BoundQueryFollows*` shows.
- **Cost:** A transaction that executes such a portal after a later write is not replayed.
- **Tests:** `CursorTest.BoundQuerySeesTheWritesBeforeItsBind` and
  `tests/cluster/cursors/test_portal_visibility.py`.
