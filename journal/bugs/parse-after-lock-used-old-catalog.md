# After a lock wait, Parse used the schema from before the wait

- **Found by:** Independent testing of clients (a model).
- **Symptom:** A session that had waited for a migration's advisory or table lock got a false 42P01
  or 40001 for its next statement, if that came with Parse.
- **Cause:** The snapshot advances past a grant at the start of a command, and Parse, Describe and
  `PREPARE` did not count as one.
- **Fix:** `run_with_catalog` begins a command.
- **Cost:** None.
- **Tests:** `ReadCommittedTest.ParseAfterALockSeesThePreviousHoldersSchemaChange`.
