# A cursor returned no rows after a schema change

- **Found by:** Independent testing of isolation (a model).
- **Symptom:** A `FOR UPDATE` cursor found nothing after another session dropped its index. A `STABLE` function in a cursor counted
  zero rows after another session created an index.
- **Cause:** The first was planned at `DECLARE`, but reads the snapshot of its first fetch. The second is planned with the current
  catalog, but reads the cursor's snapshot.
- **Fix:** A locking cursor is planned again at its first fetch. A portal keeps the catalog of its view, and `ViewCatalogScope` plans
  the statements of such functions with it. Where no portal has that catalog, a routine's scan checks that the descriptor in its view has the index.
- **Failed attempt:** That check alone gave 40001 to a read-only transaction, where PostgreSQL returns the rows.
- **Rejected, without code:** Running the whole fetch with the old catalog. A volatile function would write without the new indexes, and `nextval` would use an old sequence.
- **Cost:** 40001 if the function opens a cursor, and 55006 after a schema change within the calling statement.
- **Test:** `tests/cluster/cursors/test_cursor_schema_changes.py`.
