# A cursor kept values of a rolled-back type

**Found by.** Independent testing of the fix for [variables](variable-kept-rolled-back-type.md) (a model).

**Symptom.** A cursor sorted a function's anonymous records, with a field of a type that `ROLLBACK TO` then removed. Another type took the OID. The field was stored as that type, and crashed the nodes that read it.

**Cause.** A cursor that is older than a savepoint survives its rollback, with the rows that it has computed since.

**Fix.** A portal that calls a routine records the catalog's next OID after each command. A rollback below that OID closes it. Marking it as failed did not stop a client's `FETCH`.

**Rejected.** Keeping the OIDs reserved: another node allocates them anyway, and a `READ COMMITTED` block then sees its type.

**Cost.** Such a cursor is closed even if the undone objects are not in its rows.

**Test.** `tests/cluster/cursors/test_cursors_of_undone_types.py`.
