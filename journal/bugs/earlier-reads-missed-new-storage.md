# A migration dropped rows that had come with a new table

- **Found by:** Independent testing of histories (a model).
- **Symptom:** A `READ COMMITTED` block queried a table, and another session truncated and loaded it, or swapped it by `RENAME`. The block's
  `DROP TABLE` then destroyed rows that it had never seen. A block that had lost a lock committed likewise. Separately, `TRUNCATE` of an empty table
  certified no earlier query, although the manual says that it does.
- **Cause:** A query's schema reads were forgotten, so only the key range of the old storage was validated, and that was unchanged.
  An empty table's `TRUNCATE` writes no catalog key, which was the commit's only sign of a migration.
- **Fix:** The descriptors of a query's tables and views are kept with its rows. That `TRUNCATE` asks for the certification itself.
- **Missed at first:** The descriptors were collected at the end of a query, so not after `DO`, `CALL` or an error. Each plan now records them as it starts.
- **Regression:** That also held for a temporary table, and after a rollback of the `TRUNCATE`. Independent testing of locks (a model) found both.
- **Rejected, without code:** Keeping all schema reads. A migration tool that inspects the catalog and then waits for its advisory lock would
  get 40001 after every other migration.
- **Cost:** A migration gets 40001 after any change of a table that it has queried; in PostgreSQL most of those would have waited for it.
- **Tests:** `tests/cluster/transactions/test_read_committed_migrations.py`.
