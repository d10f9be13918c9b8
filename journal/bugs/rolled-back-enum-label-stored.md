# A routine stored an enum label that had been rolled back

**Found by.** Independent testing of schema changes (a model).

**Symptom.** The table became unreadable, and after the next `ADD VALUE` the row had that label.

**Cause.** A value is only a sort key. A variable outlives a handler's rollback or a procedure's `ROLLBACK`, which frees the key.

**Fix.** After a rollback that changes the catalog, the routine checks its variables, loops and result set, and fails with 55P04, which none of its handlers catches. PostgreSQL gives that error at the assignment.

**Rejected.** A check of each write misses a key that a later label has taken. Refusing every use of an uncommitted label would break migrations that work.

**Test.** `tests/cluster/clients/test_encoded_values.py`.
