# The deadline of a row that `TRUNCATE` had removed failed the commit

- **Found by:** Independent testing of cursors and blocks (a model).
- **Symptom:** A block inserted a row, truncated or dropped its table, outlasted the `ttl`, and got 40001.
- **Cause:** The row stays in the write buffer, inside a discarded range, and its deadline was certified.
- **Fix:** A discard counts as [an undone write](deleted-row-expired-commit.md), and rows in discarded
  ranges have no deadline to certify.
- **Cost:** One pass over the written keys of such a block for each validation.
- **Test:** `test_block_commits_after_discarding_its_expiring_row`.
