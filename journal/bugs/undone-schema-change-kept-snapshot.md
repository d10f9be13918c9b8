# A schema statement without an effect leaves a block's queries uncertified

- **Found by:** Independent testing of locks (a model).
- **Symptom:** A `READ COMMITTED` block ran `CREATE TABLE IF NOT EXISTS` on an existing table, or rolled a schema change back. It then updated a row as its mutex, missed the previous holder's booking, and committed a second one.
- **Cause:** The statement ends that level for good, but the commit certifies queries only if a catalog write remains.
- **Still open.** No fix has been tried. Certifying the queries would give 40001 to every such block that reads a busy table. Returning to the level needs the earlier writes locked and their reads released.
- **Test:** `tests/cluster/locks/test_blocks_after_undone_schema_changes.py` has the expected failures.
