# `pg_restore --jobs` left most tables empty

- **Found by** independent testing of clients (a model).
- **Symptom:** all but one of the concurrent loads got 40001 at `COMMIT`.
- **Cause:** each worker sends `BEGIN; TRUNCATE; COPY; COMMIT`, and every `TRUNCATE` was a schema change, of which any two conflict.
- **Fix:** in a block, `TRUNCATE` of one small, empty and unreferenced table locks it and certifies that it is empty, without changing the catalog.
- **Cost:** writers of that table wait for the block, as in PostgreSQL.
- **Test:** `tests/cluster/clients/test_parallel_restore.py`.
