# ROLLBACK TO kept a statement's conflict, or a lock

- **Found by:** Independent testing of isolation, certification and routines (models).
- **Tests:** `tests/cluster/transactions/test_savepoint_recovery.py`, `test_handler_releases_lock_after_statement_retry`, `test_handler_keeps_locks_of_earlier_writes`.

| Symptom | Cause | Fix |
|---|---|---|
| An `UPDATE`'s 40001 recurred at `COMMIT` | A key stays certified when its write is undone, because the read-set omits written keys | A discarded statement forgets the keys that it wrote first. Not if reads were merged meanwhile, which drops those of written keys, and not if the keys are in temporary files |
| So did a 40001 for an expired row | The read-set kept its earliest deadline | Its position includes that deadline |
| A parent stayed locked | References were not part of a savepoint | They are released, and their parents forgotten |
| A row stayed locked after an exception handler | The lock came from an earlier run, so it preceded the handler's savepoint | The use of an inherited key has a position. The rollback makes the key unused, and the end of the statement or its next wait releases it |

- **Rejected, without code:** Releasing such a key at the rollback. A routine with two such handlers on busy rows would need a new grant in every run.
- **Pitfall:** A write before the handler can be locked within it. So the use by a write is never rolled back, and the statement requests released parents again.
  That was missed for a routine that takes a new snapshot within the handler, where its writes are validated for the last time. Such a rollback now keeps the locks up to that snapshot.
  It was also missed for a parent whose inherited lock had moved into that request before a wait, so a child could commit without it. Independent testing of the fix (a model) found that.
