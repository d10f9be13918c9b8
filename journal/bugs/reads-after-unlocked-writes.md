# Queries after an unlocked write were not certified

- **Found by** independent testing of transactions (a model), as a gap in [an earlier fix](kept-snapshot-was-not-certified.md). Release 0.4.0 has it too.
- **Symptom:** a `READ COMMITTED` block updated a room as its lock, missed the booking of a `FOR UPDATE` holder, and booked it again. It was replayed, or had its write before `BEGIN`.
- **Cause:** such a write ends the level, and meets the row's lock only at the commit. The holder had left the row unchanged, and plain queries were not certified.
- **Wrong guess:** the report had a schema statement without an effect, which is not needed. An implicit transaction returned the stale count too.
- **Fix:** however a transaction has left the level, `select_read_set` certifies all reads of a statement that follows a write, or a row that a write left unchanged.
- **Cost:** such a transaction conflicts when a row that it queries after a write changes, as at `SERIALIZABLE`. So does the retry of a scanning `UPDATE` after a write. An implicit one runs again, and a replay commits if the results are equal. Eight clients on a busy host that inserted into a table and counted it in one message got no 40001, but committed 2,240 times in 6 s instead of 6,465 (one run).
- **Trap:** a local replay compared whether each read was certified, so such a query would have made it fail. At this level it now ignores that.
- **Not chosen:** adding the queries at the commit. A replay could not repeat them, and those before the write would count.
- **Unchanged:** while a node runs a release before 0.4.0, the level is `REPEATABLE READ` from the start, as on that release.
- **Tests:** `tests/cluster/locks/test_reads_after_unlocked_writes.py`.
