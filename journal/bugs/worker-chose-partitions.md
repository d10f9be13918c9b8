# A scan worker that chose partitions crashed the node

- **Found by** independent testing of partitioned tables (a model).
- **Symptom:** SIGSEGV in a join or subquery whose inner side is a partitioned table that an outer value prunes.
- **Cause:** the choice certifies the partitions through the session's catalog, and a worker has none.
- **Fix:** such a scan stays in the session. The executor's other uses of the catalog are in writes and virtual tables, which never run on workers.
- **Test:** `test_inner_query_needs_the_session` in `tests/cluster/queries/test_parallel_scans.py`.
