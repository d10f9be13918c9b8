# A grouping key cast to `varchar` got 42803 under `ROLLUP`

**Found by.** Independent testing of the last repairs (a model).

**Symptom.** `SELECT lower(left(depot, 2)::varchar) ... GROUP BY ROLLUP (left(depot, 2)::varchar)` was refused. The release accepts it.

**Cause.** An earlier fix stopped taking a cast's operand for the key. A cast that keeps the representation only overwrites the type, so the implicit cast back to text made the key look like its operand.

**Fix.** That fix no longer applies to calls that return text. [A later fix](grouping-sets-matched-casts.md) replaced both.

**Cost.** None.

**Test.** `tests/cluster/queries/test_varchar_grouping_keys.py`.
