# A valid binary COPY was refused after a schema change

- **Found by:** Independent testing of drivers (a model).
- **Symptom:** After `varchar` became `text`, or a column was dropped, `copy_records_to_table` got 0A000
  on each asyncpg connection that had loaded the table before. Release 0.2.0 accepted it.
- **Cause:** The check for [outdated descriptions](binary-copy-from-stale-description.md) refused any
  changed column of the table, whatever its binary format and whether or not the `COPY` had it.
- **Fix:** It compares only the columns of the `COPY`, by binary format. If the session has described
  exactly those columns, other descriptions do not count.
- **Cost:** After a schema change, a binary `COPY` plans the session's table descriptions again.
- **Test:** `test_valid_binary_copy_succeeds_after_change`.
