# At READ COMMITTED, a routine read stale rows under its lock

- **Found by:** Independent checking of histories, and testing of routines and isolation (models).
- **Symptom:** A function locked, counted and inserted. Two callers got one invoice number, or one room. A cursor
  that a function opened under its lock lacked the previous holder's rows.
- **Cause:** A statement's reads were validated only until `is_snapshot_current` was set, which a retry, an empty
  `SKIP LOCKED` or a linearizable snapshot does. A later grant did not bring the validation back. A retried `LOCK TABLE`
  also queued again, behind the next holder. Nothing validated what an open cursor would read later. A volatile function in an
  older cursor, and an error after an advisory lock, had the same fault.
- **Fix:** A view that is created after a grant, or after a write of its statement, records its reads in `locked_reads`.
  `validate_locked_reads` compares them whenever a grant follows the snapshot, and retries the statement if such a view is
  still open. The retry reuses its table lock. Assertions check that no statement ends with such reads.
- **Rejected, without code:**
  - Clearing `is_snapshot_current` at each grant validates the outer statement's scan in every run, so an update of a busy table would run 64 times.
  - Counting every write lock does the same to a trigger that inserts an audit row with a serial key. So from the fifth request
    on, locks on absent keys count only if they have waited. A routine that uses an inserted and deleted key as a mutex, and
    chooses another key in five runs, is therefore not covered.
  - Materializing a routine's cursors would give 53200 for large ones. It remains the last resort after four retries.
- **Wrong guess:** That a retry needs no new grant. `SKIP LOCKED` asked again for the rows that it held, and a handler's rollback ended
  the reuse of table locks, so such a routine with a cursor would have run 64 times. Both now reuse their locks.
- **Cost:** A function that returns a cursor opened after a new lock runs twice. With linearizable reads, a write waits for a barrier
  before its snapshot as well, because its routine may open a cursor.
- **Tests:** `tests/cluster/locks/test_reads_under_locks.py`, `tests/cluster/promises/test_promise_locked_reads.py`.
