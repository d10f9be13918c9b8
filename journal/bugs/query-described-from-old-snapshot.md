# A query prepared after a schema change kept the old types

- **Found by:** Independent testing of drivers (a model).
- **Symptom:** After a table or column swap from `bigint` to `float8`, asyncpg's retried
  `copy_records_to_table` stored 7.41e-321 for 1500. `weight > $1`, first prepared after a change from
  `int` to `float8`, truncated 1.5 for as long as the driver cached it.
- **Cause:** A query was described from the snapshot of its block or of a lagging node. The check
  before a binary `COPY` compared table OIDs and column numbers, which a swap replaces.
- **Fix:** `refresh_query_types` runs for a named query whose parameter types come from the catalog,
  and for a table description. Outside a transaction it plans after a barrier. After a write it
  confirms the catalog reads, as for a prepared write. A transaction that has only read must not
  abort, so the query takes the current parameter types and keeps the result types of the snapshot.
  If the snapshot rejects those types, or the node has no quorum, the statement gets 0A000 once its
  text infers others. The check before a binary `COPY` plans each description's text again.
- **Rejected:** A barrier for every described query: an outdated result type gives 0A000, never a
  wrong value. A barrier for unnamed queries: each read of some drivers would cross sites.
- **Left:** A block that has only read describes a table from its snapshot. After a change, binary
  `COPY` then gets 0A000 until the driver closes that statement. No error can make asyncpg 0.27 do
  so, because it prepares again only after an execution has failed
  (`test_binary_copy_succeeds_when_retried_after_refusal`, an expected failure). An unnamed query has
  the parameter types of its node's catalog.
- **Cost:** One round trip for each such named statement, also inside a transaction. It waits for a
  new sequencer, or until the node has noticed the loss of its quorum.
- **Tests:** `tests/cluster/clients/test_outdated_descriptions.py` and
  `test_query_on_lagging_node_uses_new_parameter_type`.
