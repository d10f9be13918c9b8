# Chained data-modifying WITH queries stored NULL

**Found by.** Independent testing of SQL (a model).

**Symptom.** `WITH moved AS (DELETE ... USING ... RETURNING d.name), archived AS (INSERT ... SELECT * FROM moved) SELECT 1` deleted the rows and archived NULL. With a subquery in `RETURNING`, the node crashed.

**Cause.** The planner finished a writing query that the main query does not read with an empty output list, before it knew that another writing query reads it.

**Fix.** Every writing query is finished with all of its outputs.

**Cost.** None.

**Test.** `tests/cluster/queries/test_chained_with_queries.py`.
