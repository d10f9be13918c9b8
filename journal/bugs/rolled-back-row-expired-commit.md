# The deadline of a rolled-back row failed the commit

- **Found by:** Independent testing of schema changes (a model).
- **Symptom:** A block that outlasted a table's `ttl` got 40001, although `ROLLBACK TO` had undone its row.
- **Cause:** A written deadline was certified like a read, and reads stay certified.
- **Fix:** Written deadlines are kept apart from those of reads. See `deleted-row-expired-commit.md`.
- **Cost:** None.
- **Tests:** `tests/cluster/expiry/test_undone_expiring_rows.py` and `TtlTest.RollbackKeepsTheDeadlineOfAnEarlierRow`.
