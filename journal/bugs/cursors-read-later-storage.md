# A cursor returned no rows after a schema change

- **Found by:** Independent testing of isolation (a model).
- **Symptom:** A `FOR UPDATE` cursor found nothing after another session dropped its index. A `STABLE` function in a cursor counted
  zero rows after another session created an index.
- **Cause:** The first was planned at `DECLARE`, but reads the snapshot of its first fetch. The second is planned with the current
  catalog, but reads the cursor's snapshot.
- **Fix:** A locking cursor is planned again at its first fetch. A routine's scan checks that the descriptor in its view has the index.
- **Not built:** Planning the function with the cursor's catalog would give the rows. A volatile function that it calls must still write with the
  current catalog, so every cache of a routine would need both.
- **Cost:** 40001 where PostgreSQL returns the rows, or 55006 after the transaction's own change.
- **Test:** `tests/cluster/cursors/test_cursor_schema_changes.py`.
