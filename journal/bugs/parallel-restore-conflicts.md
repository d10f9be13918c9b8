# `pg_restore --jobs` left most tables empty

- **Found by** independent testing of clients (a model).
- **Symptom:** all but one of the concurrent loads got 40001 at `COMMIT`.
- **Cause:** each worker sends `BEGIN; TRUNCATE; COPY; COMMIT`, and every `TRUNCATE` was a schema change, of which any two conflict.
- **Fix:** in a block, `TRUNCATE` of one small, empty and unreferenced table locks it and certifies that it is empty, without changing the catalog.
- **Cost:** writers of that table wait for the block, as in PostgreSQL.
- **Test:** `tests/cluster/clients/test_parallel_restore.py`.
- **Found later,** by the same kind of testing: with `--data-only --disable-triggers`, tables with foreign keys stayed empty. The [fix for new foreign keys](new-foreign-key-was-disabled.md) listed the disabled ones too, so each load depended on the tables that the other workers altered. They are listed only if one of them is enforced.
