# A trigger's handler missed the lock timeout of its own write

- **Found by:** Independent testing of routines (a model).
- **Symptom:** At `READ COMMITTED`, `EXCEPTION WHEN lock_not_available` in a trigger did not catch the timeout of a write in its block. The statement failed with 55P03.
- **Cause:** A trigger's writes were locked at the end of the statement, or at the commit of an implicit transaction. If a lock in the block requested them sooner,
  the request also had the statement's own row, so its error could not be caught. Every savepoint in a trigger counted as following such a row.
- **Fix:** A routine that handles these errors locks the writes so far before each block, and after each statement. A savepoint follows an unlocked write only if a lock is actually due.
- **Cost:** Up to 1,024 round trips for a statement that fires such a trigger. Its later rows behave as before.
- **Tests:** `tests/cluster/locks/test_trigger_lock_handlers.py`.
