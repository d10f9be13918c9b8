# ROLLBACK TO kept a statement's conflict, or a lock

- **Found by:** Independent testing of isolation, certification and routines (models).
- **Tests:** `tests/cluster/transactions/test_savepoint_recovery.py`, `test_handler_releases_lock_after_statement_retry`, `test_handler_keeps_locks_of_earlier_writes`.
- **Expected failures:** `test_savepoint_after_large_conflict.py`, for merged reads and for keys in temporary files.

| Symptom | Cause | Fix |
|---|---|---|
| An `UPDATE`'s 40001 recurred at `COMMIT` | A key stays certified when its write is undone, because the read-set omits written keys | A discarded statement forgets the keys that it wrote first. Not if reads were merged meanwhile, which drops those of written keys, and not if the keys are in temporary files |
| So did a 40001 for an expired row | The read-set kept its earliest deadline | Its position includes that deadline |
| A parent stayed locked | References were not part of a savepoint | They are released, and their parents forgotten |
| A row stayed locked after an exception handler | The lock came from an earlier run, so it preceded the handler's savepoint | The use of an inherited key has a position. The rollback makes the key unused, and the end of the statement or its next wait releases it |

- **Rejected, without code:** Releasing such a key at the rollback. A routine with two such handlers on busy rows would need a new grant in every run.
- **Failed attempt:** A write before a handler's block can be locked within it. At first the rollback released that lock, and the end of the statement requested it again.
  Independent testing of the fix (models) lost an update that a new snapshot had validated meanwhile, and committed a child whose parent's inherited lock had moved into that request.
  Nothing is repeated now. If a savepoint follows any unlocked write of the statement, `lock_due_writes` takes a lock that no handler releases, and its error fails the statement even if a handler catches it.
- **Cost:** Such a lock also stays for the writes that the handler undoes.
