# A routine's schema statement dropped the lock on an unchanged row

- **Found by:** Independent checking of histories (a model).
- **Symptom:** In a `READ COMMITTED` block, a function used `ON CONFLICT DO UPDATE ... WHERE false`, or a `DELETE` that a trigger skipped, as its mutex, and then ran `CREATE TEMP TABLE`. It did not wait for the row's holder, and both issued one invoice number. Since a callee's advisory lock makes an autocommit call run again with write locks, such calls did the same.
- **Cause:** Only the statement's `WriteDependencies` had the row, to lock it at the statement's end. The schema statement ended the level first, so nothing read them. Written keys and parents still wait at the commit.
- **Fix:** `DeferredWriteLocks` lists such rows at `READ COMMITTED` too, as `ReferencedRows` does with parents. They stop counting when the statement takes its locks. So it does not matter where or why the level ends.
- **Rejected, without code:**
  - Passing the rows on when the level ends: the rollback of a handler around the schema statement would forget an earlier row, and a trigger's own row is decided only afterwards.
  - Locking them there: the number of requests within a statement is limited, and a later handler could catch their timeout.
- **Cost:** A second copy of each such key at `READ COMMITTED`, in bounded memory. After a schema statement, the row is locked only before the next lock or the commit, so the block gets 40001 if the holder has changed what it has read.
- **Tests:** `tests/cluster/locks/test_unchanged_rows_before_schema_statements.py`.
- **Regression:** A row that its statement had already locked still counted as an unlocked write, so a block without writes certified its queries after a schema statement. Independent testing (a model) found that false 40001.
- **Open:** That statement locks its table before the routine's earlier rows, which can give a false 40P01. Written rows did so on 0.4.0, and unchanged ones do since this fix. No fix was tried; `test_write_is_locked_before_schema_statement` is an expected failure.
