# An index that a block built beside a cursor was empty for that block

- **Found by:** Independent testing of histories (a model).
- **Symptom:** After `DECLARE` and `CREATE INDEX`, a query counted 0 rows instead of 10, and `COMMIT` always got 40001.
- **Cause:** An online build commits its entries separately, and the block then refreshes its snapshot. The check for cursors saw only
  open storage scans, so an unfetched cursor passed it, pinned the snapshot, and the failed refresh was ignored.
- **Fix:** The build is online only if the snapshot can move, by the refresh's own condition. A refresh that still fails is an error.
- **Test:** `test_new_index_has_all_rows`.
