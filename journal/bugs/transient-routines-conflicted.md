# Blocks that created and dropped a temporary function conflicted

- **Found by** independent testing of clients (a model).
- **Symptom:** about half of 20 concurrent calls of Sequelize's `findOrCreate`, on different rows, got 40001.
- **Cause:** each wrote the catalog's header and the same OIDs, although it left no object.
- **Fix:** such a commit [omits those writes](../temporary-tables.md#functions-that-end-with-their-transaction).
- **Failed attempt:** the first version did so for every object, with its rows, so that `ON COMMIT DROP` conflicted no more. Independent testing of queries (a model) showed that a type's OID outlives the commit. A procedure's variable and a held cursor read their values as the next type with that OID, and a connection that had described the type got 0A000 for a later table. Reserving the OIDs needs a write of the header, which is the conflict.
- **Regression:** the omission also made the commit certify no queries, although a `READ COMMITTED` block had kept its snapshot, so two blocks booked one room. Independent testing of transactions (a model) found it. The buffer still counts its catalog writes, so the commit certifies what a schema change does.
- **Open:** any other temporary object is still a schema change, and any schema change aborts these blocks.
- **Not a defect:** two uncommitted sequences with one OID replace each other's block in a node's cache, which leaves gaps. The block is matched by its counter's random identifier, so no value repeats.
- **Tests:** `tests/cluster/transactions/test_transient_routines.py`.
