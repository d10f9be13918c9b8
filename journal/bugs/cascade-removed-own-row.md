# A statement's cascade deleted the row that it reported as inserted

**Found by.** Independent testing of write paths (a model).

**Symptom.** A `MERGE` that inserted a child and then deleted its parent returned `MERGE 2` and left no child. PostgreSQL gives 23503. Also, a key that changed from 1.0 to 1.00 did not cascade.

**Cause.** No check was queued for a child whose parent existed when it was written. Parent keys were compared by value.

**Fix.** A new or changed reference is always queued for a check if the statement or its cascades can update or delete rows of the parent table, and all events of a statement run in the order of its row changes. Parent keys are compared by representation.

**Wrong guesses and failed attempts.** Independent testing of the first fix (a model) showed that it missed cascades from a grandparent and inserts inside `WITH`, and gave a false 23503 when a self-referencing table was renumbered.

**Cost.** One more read per written child in such statements.

**Test.** `tests/cluster/queries/test_cascade_order.py`, and the cases `insert_beside_deleted_parent` and `cascade_of_equal_key` of `test_postgresql_results.py`.
