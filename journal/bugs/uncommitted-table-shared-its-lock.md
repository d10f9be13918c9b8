# A lock of an uncommitted table blocked another session's new table

- **Found by** independent testing of migrations (a model). Release 0.4.0 has it too.
- **Symptom:** while a block that had created and truncated an empty table stayed open, an `INSERT` into the next table of another session waited.
- **Cause:** both tables get the same OID and storage identifier, which name the locks. So `LOCK TABLE`, `ALTER TABLE`, row locks, the locks on earlier writes and the new storage of a truncated table had the same effect.
- **Fix:** the catalog editor declares the identifiers that it has allocated in `UncommittedKeys`, and those keys take no lock. A rollback withdraws them. The snapshot cannot advance to another owner of them, because the catalog's header is certified.
- **Cost:** `pg_locks` lists no lock on such a table.
- **Tests:** `tests/cluster/locks/test_locks_of_uncommitted_tables.py`.
