# A statement's cascade deleted the row that it reported as inserted

**Found by.** Independent testing of write paths (a model).

**Symptom.** A `MERGE` that inserted a child and then deleted its parent returned `MERGE 2` and left no child. PostgreSQL gives 23503. Also, a key that changed from 1.0 to 1.00 did not cascade.

**Cause.** No check was queued for a child whose parent existed when it was written. Parent keys were compared by value.

**Fix.** The check is always queued if the statement can update or delete rows of the parent table. Parent keys are compared by representation.

**Cost.** One more read per written child in such statements.

**Test.** `tests/regressions/test_cascade_order.py`, and the cases `insert_beside_deleted_parent` and `cascade_of_equal_key` of `test_postgresql_results.py`.
