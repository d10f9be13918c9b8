# Five session commands differed from PostgreSQL

- **Found by:** Independent testing of clients, sessions and transactions (models).
- **Symptom:** `SET TIME ZONE INTERVAL '2' HOUR` meant two seconds. `ROLLBACK AND CHAIN` after an
  error dropped `SERIALIZABLE` and `READ ONLY`. `READ ONLY` outlasted `RELEASE` of its savepoint.
  `SET TRANSACTION` after `LOCK TABLE` or `SET CONSTRAINTS` got 25001. `DISCARD ALL` was accepted
  after another statement of a pipeline.
- **Cause:** The interval's fields were ignored. A failed block reverts its settings at once, before
  the chain copies them. `RELEASE` restored no mode. Any use of the snapshot counted as a query.
  Only blocks and Query messages counted as groups of statements.
- **Fix:** The interval is parsed with its modifiers. A failed block keeps its modes for the chain,
  and `RELEASE` restores the savepoint's. The isolation level can change until the first query.
  `DISCARD ALL` must be a transaction's first statement, and commits at once.
- **Cost:** None.
- **Tests:** `tests/cluster/clients/test_session_modes.py`, `test_session_rules.py` and
  `test_postgresql_results.py`; `ReadCommittedTest.IsolationLevelCanBeRaisedAfterLockTable` and
  `PipelineTest.DiscardAll*`.
