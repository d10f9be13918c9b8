# A window aggregate evaluated its argument for rows that `FILTER` rejects

**Found by.** Independent testing of plain SQL (a model).

**Symptom.** `sum(total / quantity) FILTER (WHERE quantity <> 0) OVER (...)` got 22012.

**Cause.** The arguments and the filter were computed together when a row was buffered.

**Fix.** The filter comes first, and guards the arguments.

**Left.** The argument of `first_value`, `lag` and their relatives is still computed for every row, so it can fail for a row whose value is never used. Computing it on demand needs the input row of any position, where the buffer has only the computed values.

**Test.** `tests/cluster/queries/test_evaluated_calls.py`.
