# A cursor returned no rows after a schema change

- **Found by:** Independent testing of isolation (a model).
- **Symptom:** A `FOR UPDATE` cursor found nothing after another session dropped its index. A `STABLE` function in a cursor counted
  zero rows after another session created an index.
- **Cause:** The first was planned at `DECLARE`, but reads the snapshot of its first fetch. The second is planned with the current
  catalog, but reads the cursor's snapshot.
- **Fix:** A locking cursor is planned again at its first fetch. A routine's scan checks that the descriptor in its view has the index.
- **Failed attempt:** 6cde0748 planned the function's statements with the cursor's catalog, and gave the rows. Its variables and result type
  still followed the current one, so after `DROP COLUMN` a `%ROWTYPE` variable silently returned another column, as independent testing
  of that change (a model) showed. A function that opened a cursor got 40001 after any schema change. It was undone: every cache of a
  routine needs both catalogs, since a volatile function that it calls must write with the current one.
- **Later fix:** Such a statement is planned again with the current catalog, in which the indexes that its view lacks are marked as not ready. Types and columns thus have one meaning.
  That also keeps a later unique index from removing a join over rows that had duplicates.
- **Cost:** A table that was rewritten since gives 40001, or 55006 after the transaction's own change. The view has only the old storage, whose rows have the old column types.
- **Test:** `tests/cluster/cursors/test_cursor_schema_changes.py`.
