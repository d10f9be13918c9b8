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
  - Counting every write lock does the same to a trigger that inserts an audit row with a serial key.
  - Materializing a routine's cursors would give 53200 for large ones. It remains the last resort after four retries.
- **Wrong guess:** That a retry needs no new grant. `SKIP LOCKED` asked again for the rows that it held, and a handler's rollback ended
  the reuse of table locks, so such a routine with a cursor would have run 64 times. Both now reuse their locks.
- **Failed attempt:** The first fix counted every grant, except on absent keys in later runs, and failed a statement that left a cursor open and
  could not run again. Independent testing (a model) got 40001 on an idle cluster, and after 64 runs with a lock on a new serial key. It also found stale reads in a
  `BEFORE` trigger, after an upsert that changed nothing, and with `SKIP LOCKED`. Now:
  - Each node keeps a `ReleaseHistory` from the lock reports. A grant counts if a conflicting lock has ended since the snapshot.
  - Optimistic transactions take no locks, so a table lock, `FOR UPDATE` on an existing row, a parent's removal and a statement's first two write requests always count.
    Later requests [consult the log](transient-key-missed-optimistic-holder.md).
  - A view follows a lock from the start of a modification, and `SKIP LOCKED` records its search there.
  - Without a retry, an open cursor's tables are compared, and only its next fetch can fail.
  - The history first took the replacement of a node's own pending request for a release, so every grant still counted.
- **Cost:** 512 KiB on each node, and one hash for each released key. A function that returns a cursor opened after a new lock runs twice. With linearizable reads, a write waits for a barrier
  before its snapshot as well, because its routine may open a cursor.
- **Tests:** `test_reads_under_locks.py`, `test_reads_under_due_locks.py` and `test_uncontended_routine_locks.py` in `tests/cluster/locks`, `tests/cluster/promises/test_promise_locked_reads.py`.
