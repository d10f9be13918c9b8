# After `SET CONSTRAINTS` or `LOCK TABLE`, the first query missed acknowledged commits

- **Found by:** Independent testing against a record of clients' requests (a model).
- **Symptom:** In a linearizable block, the first `SELECT` missed a commit that was acknowledged after
  one of those statements. PostgreSQL takes no snapshot for them.
- **Cause:** They need a catalog, so they opened the transaction, whose snapshot then stayed.
- **Fix:** Until the first query, each statement advances the snapshot, after a barrier if the block is
  linearizable. If an object that they named has changed, a block without locks starts a new attempt.
  With a lock, it gets 40001, as its commit would.
- **First attempts:** Blocks without locks got that 40001 too if they were linearizable, even `READ ONLY` ones.
  Other blocks kept their snapshot, and so missed acknowledged rows. Independent testing (a model) found both.
- **Cost:** More barriers in a linearizable block that starts with these statements.
- **Test:** `tests/cluster/transactions/test_first_query_snapshots.py`.
