# A binary COPY was encoded from a lagging description

- **Found by:** Independent testing of clients (a model).
- **Symptom:** After an acknowledged change from `bigint` to `float8`, asyncpg's retried
  `copy_records_to_table` on another node stored 7.41e-321 for 1500.
- **Cause:** The driver encodes the data from the description of `SELECT * FROM t LIMIT 1`. That
  came from a lagging snapshot, and the query is never executed, so nothing checked it.
- **Fix:** Outside a transaction, the first Describe of a named query of plain columns without
  parameters waits for a barrier. A binary `COPY` is refused if such a description, never executed,
  has other types than the table: 0A000 for a named one, 40001 for the unnamed one.
- **Rejected:** A barrier in every Describe would add a round trip to each read of drivers that
  prepare every statement.
- **Cost:** One round trip for each such named statement.
- **Tests:** `StaleTypesTest.BinaryCopy*` and
  `test_binary_copy_on_lagging_node_uses_new_column_types`.
