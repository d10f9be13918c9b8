# A cursor kept values of a rolled-back type

**Found by.** Independent testing of the fix for [variables](variable-kept-rolled-back-type.md) (a model).

**Symptom.** A cursor sorted a function's anonymous records, with a field of a type that `ROLLBACK TO` then removed. Another type took the OID. The field was stored as that type, and crashed the nodes that read it.

**Cause.** A cursor that is older than a savepoint survives its rollback, with the rows that it has computed since.

**Fix.** A portal whose routine returns `record` records the catalog's next OID after each command. A rollback below that OID closes it. Marking it as failed did not stop a client's `FETCH`.

**Found in the fix**, by independent testing (a model):

- A cursor whose fetch had failed within a handler's block was exempt, and a client could fetch from it again. That now gets 55000.
- A cursor kept a label of an undone `ADD VALUE`, which takes no OID. A portal now also records how many labels its transaction has added.
- Every cursor that called a routine was closed, so a loop that skipped failed rows never ended if the routine used a temporary table. A declared result type is older than the cursor, so only a `record` with undeclared fields counts now. Testing the type alone still closed cursors over `RETURNS TABLE`.
- A held cursor was closed after a block that had only created and dropped functions, which commits no OID.

**Rejected.** Keeping the OIDs reserved: another node allocates them anyway, and a `READ COMMITTED` block then sees its type.

**Cost.** Such a cursor is closed even if the undone objects are not in its rows.

**Test.** `tests/cluster/cursors/test_cursors_of_undone_types.py`.

## A field that is newer than the cursor (partly open)

Further testing (a model) added a field to a cursor's composite type after `DECLARE`. After a rollback, its value was read as the type that took the OID, which could be stored or crash the node. Such a field now counts like a new label, so its rollback closes the cursor.

Without a rollback, a routine that fetched the row stored NULL in that field. It gave each row the fields of the cursor's catalog, so as to identify the columns of stored rows. A row that already identifies its columns now keeps them. `test_cursors_of_changed_row_types.py` has both cases.

That count includes a table which the undone fetch has itself created and altered, so such a cursor is closed without cause. This regression stays, with an expected failure, because the crash was worse.
