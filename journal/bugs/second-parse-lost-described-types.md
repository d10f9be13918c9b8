# A second Parse lost the described types, and wrong values were stored

- **Found by:** Independent testing of prepared statements (a model).
- **Symptom:** With asyncpg 0.31 and `statement_cache_size=0`, an `INSERT` beside a change from `bigint`
  to `float8` stored 7.41e-321 for 1500, in 28 of 30 migrations. Queries returned such values too.
- **Cause:** The driver describes the unnamed statement, and parses it again before Bind. Bind, or its
  rerun, inferred new types for the old bytes. PostgreSQL holds the table's lock in between.
- **Fix:** The session keeps its [latest unnamed descriptions](large-description-was-dropped.md). A Bind whose binary formats have
  changed takes the described types, as if there had been one Parse, or is refused if the description
  [has expired](unnamed-description-outlived-transaction.md).
- **Left:** Outside a block, none outlasts its first execution, a second Describe or a Query message, nor do
  PostgreSQL's locks.
- **Cost:** Such a query gets 0A000 if its result types have changed, which asyncpg retries outside a
  block.
- **Tests:** `tests/cluster/clients/test_unnamed_descriptions.py`.
