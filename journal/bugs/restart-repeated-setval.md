# A restarted statement repeated `setval`

- **Found by:** Independent testing of writes (a model), by reading.
- **Symptom:** In a block, a `SKIP LOCKED` query that found no row applied its `setval` twice.
- **Cause:** It restarts on a current snapshot, and only reruns of the transaction were forbidden.
  After a lock wait the statement already got 40001, but only because `setval` keeps the restart from
  forgetting the statement's reads.
- **Fix:** `setval` forbids the restart. A statement with `setval` and `SKIP LOCKED` gets its current
  snapshot first, or else an empty queue would give 40001 at every retry.
- **Cost:** One barrier for such a statement.
- **Test:** `tests/cluster/transactions/test_restarted_setval.py`.
