# A correlated `WITH` query returned the data of another outer row

**Found by.** Independent testing of plain SQL (a model).

**Symptom.** A `WITH` query that reads another one was read in part for one outer row, and in full for a later equal one. It then had rows of the outer row in between.

**Cause.** It resumed at its old position in the other query's rows, which had been replaced.

**Fix.** A `WITH` query that starts again makes its paused readers start again too. Restarting all with their query level would have lost the reuse of complete results.

**Test.** `tests/cluster/queries/test_evaluated_calls.py`.
