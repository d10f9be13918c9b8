# Shortening a `ttl` that release 0.1 had lengthened deletes new rows

- **Found by:** Independent testing of operator procedures (a model).
- **Symptom:** Release 0.1 wrote rows under 30 days and then set 365 days. After `restore` or `recover` with this release,
  `SET (ttl = '90 days')` removed all 100 rows, which were seconds old. An upgrade with the log intact, and data of release 0.2, kept them.
- **Cause:** Without the commits, [the upgrade cannot correct the deadlines](lengthened-ttl-without-column.md). A change of
  `ttl` takes a row's start to be its deadline minus the descriptor's `ttl`, here 335 days too early.
- **Not attempted:** Refusing a shorter `ttl` while the table is unchecked, until `RESET (ttl)`. The catalog does not record whether release 0.1
  ever ran, so that would also refuse correct changes in every cluster of release 0.2 with a trimmed log. Counting from the `ALTER TABLE`
  instead would keep those clusters' rows for too long.
- **Unconfirmed:** One of three random runs that lost such rows logged no warning about unchecked deadlines. Its `ttl` was
  probably shortened before the pass reached the table, which a plain upgrade permits too.
- **Test:** `test_shorter_ttl_keeps_new_row_whose_commit_has_left_the_log`, an expected failure.
- **Since release 0.4:** see [inherited tables](../inherited-tables.md).
