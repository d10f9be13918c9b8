# The deadline of a row that its own block had deleted failed the commit

- **Found by:** Independent testing of transactions (a model).
- **Symptom:** A block inserted a row into a table with a `ttl`, deleted it, outlasted the `ttl`, and got 40001.
- **Cause:** The insert, and the delete's read of the row, each certified its deadline for good.
- **Fix:** The deadlines of own rows are kept apart from those of stored rows. After a removal or a
  rollback, they count only from the earliest row that the block still writes. This replaces the stack
  of deadlines of `rolled-back-row-expired-commit.md`.
- **Cost:** One pass over the written keys of such a block for each validation.
- **Test:** `tests/cluster/expiry/test_undone_expiring_rows.py`.
