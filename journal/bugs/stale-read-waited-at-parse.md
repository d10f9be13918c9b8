# A stale read waited for a lost quorum when it was prepared

- **Found by:** Independent testing of prepared statements (a model).
- **Symptom:** With `quorate.allow_stale_reads`, a named Parse right after a partition took 2.4 s, or
  got 57014.
- **Cause:** [Describing a query from the current schema](query-described-from-old-snapshot.md) waited
  for a barrier until the node had noticed the loss of its quorum.
- **Fix:** Such a session takes the types of its snapshot, unless it reads linearizably or has written.
- **Failed attempt:** Table descriptions skipped the barrier too. Independent testing showed that a healthy
  node then refused each valid binary `COPY` after a type change, so they wait again
  (`test_session_with_stale_reads_copies_after_type_change`).
- **Cost:** Its named queries get 0A000 once the schema implies other parameter types. Other sessions,
  and the first Describe of a table description, still wait during a failover, as the manual now says.
- **Test:** `test_stale_read_is_prepared_without_waiting_for_quorum`.
