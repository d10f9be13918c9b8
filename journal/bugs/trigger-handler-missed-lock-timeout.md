# A trigger's handler misses the lock timeout of its own write

- **Found by:** Independent testing of routines (a model).
- **Symptom:** At `READ COMMITTED`, `EXCEPTION WHEN lock_not_available` in a trigger does not catch the timeout of a write in its block. The statement fails with 55P03.
- **Cause:** A trigger's writes are locked at the end of the statement, or at the commit of an implicit transaction. If a lock in the block requests them sooner,
  the request also has the statement's own row, so its error cannot be caught.
- **Failed attempt:** A routine that handles these errors locked the writes so far before each block and after each statement, while `lock_timeout` was set. Independent testing (a model) set the timeout inside the block.
  The request then had the calling statement's row too, the handler caught that row's timeout, and an autocommit `UPDATE` committed without its audit row.
  Locking at the routine's entry would cover that form, but not a caller's timeout, or the rows after the limit of 1,024 requests. The attempt was reverted.
- **Still open.** `tests/cluster/locks/test_trigger_lock_handlers.py` has the expected failures, and the case that the attempt broke.
