# Rows expired under a `ttl` that release 0.1 had lengthened

- **Found by:** A review of the changelog's manual steps, and independent testing of upgrades (a model).
- **Symptom:** In a table without a `ttl_column`, rows disappeared at their old deadline after the upgrade.
- **Cause:** [The upgrade's pass](tables-of-the-first-release.md) did not know when those rows were written.
- **Fix:** A row's sequence number names its commit, and the log has that commit's time. The pass raises the
  deadline of each row that is no newer than its table's descriptor to that time plus `ttl`. Its result
  is an ordinary commit, so nodes agree although their logs differ. Cached bisection keeps the log reads
  for correct rows to a few thousand per table.
- **Wrong guess:** That no repair was worth trying because the log is trimmed. It keeps 64 GiB by default.
- **Left:** Rows whose commit has left [every node's log](short-log-ended-ttl-repair.md), rows that expire before the
  pass reaches them, a `ttl` lengthened by less than 0.1%, and clusters whose pass is already complete.
- **Cost:** One scan of each table with a `ttl` whose last schema change is in the log. A repaired row counts
  from its commit or online rewrite instead of its statement, even if that change was not one of `ttl`.
- **Tests:** `test_ttl_of_first_release.py`, `LogTest.TimestampIsThatOfTheContainingBatch`.
- **Since release 0.4:** see [inherited tables](../inherited-tables.md).
