# Table locks that followed many row locks paused commits

- **Found by:** Independent testing of foreign keys and locks (a model).
- **Symptom:** With 16,000 rows locked, 600 sessions of one node sent `LOCK TABLE`. Inserts into another table
  took over 4 s, and some got 57P03.
- **Cause:** The origin inserted each request into its copy of the table, with a slot in each of 32,000
  queues, under a mutex that the applier needs. The sequencer then refused all but about 30. The
  [earlier fix](one-lock-request-paused-commits.md) counted only the queues that a request divides.
- **Fix:** A request that spans over 256 queues enters the copy only with the sequencer's report.
- **Left:** Every node still inserts the requests within the limit. The slowest insert then took 0.6 to 0.8 s,
  on a machine with a load of about 140 on 32 cores.
- **Cost:** Until that report, the node's other sessions do not know of the request, as on other nodes.
- **Tests:** `test_table_locks_after_many_row_locks_do_not_pause_commits` and
  `LockServiceTest.RangeOverManyLockedKeysEntersTheCopyOnlyOnceItIsQueued`.
