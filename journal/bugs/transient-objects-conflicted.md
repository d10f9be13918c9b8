# Blocks that created and dropped a temporary object conflicted

- **Found by** independent testing of clients (a model).
- **Symptom:** about half of 20 concurrent calls of Sequelize's `findOrCreate`, on different rows, got 40001. So did blocks with `ON COMMIT DROP`, and migrations beside them.
- **Cause:** each wrote the catalog's header and the same OIDs, although it left no object.
- **Fix:** such a commit [omits those writes](../temporary-tables.md#objects-that-end-with-their-transaction).
- **Open:** a temporary object that outlives its transaction is still a schema change, and any schema change aborts these blocks.
- **Tests:** `tests/cluster/transactions/test_transient_objects.py`.
