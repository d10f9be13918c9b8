# The upgrade extends a row that a long block wrote

- **Found by:** Independent testing of upgrades from release 0.2 (a model).
- **Symptom:** A row outlives its `ttl`, once, by the time between its statement and its commit, if its table's
  definition changed between that commit and the upgrade.
- **Cause:** [The pass](lengthened-ttl-without-column.md) takes every deadline before commit time plus `ttl` for
  one that a shorter `ttl` left. A correct deadline counts from the statement, whose time is not stored.
- **Why it is open:** A row committed 15 s after its statement and a row whose `ttl` release 0.1 lengthened by 15 s
  store the same data. Neither rows nor descriptors record their release. A tolerance would lose the second
  row early. So would skipping rows that release 0.2 committed, because an online rewrite copies old deadlines.
  A late expiry is the lesser harm.
- **Not tried:** Searching the log for the table's earlier descriptors, or for the view that raised the cluster version.
- **Test:** `test_upgrade_keeps_deadline_of_row_from_long_block`, an expected failure.
- **Since release 0.4:** see [inherited tables](../inherited-tables.md).

**Status in release 0.5.0:** the test passes, and is no longer an expected failure.
