# A lock of an uncommitted table blocks another session's new table

- **Found by** independent testing of migrations (a model). Release 0.4.0 has it too.
- **Symptom:** while a block that had created and truncated an empty table stayed open, an `INSERT` into the next table of another session waited.
- **Cause, by reading:** both tables get the same storage identifier, which names the lock.
- **Open.** No fix has been tried. `lock_table()` could skip a table that its transaction has created; row locks have the same keys.
- **Test:** `tests/cluster/locks/test_locks_of_uncommitted_tables.py` has the expected failure.
