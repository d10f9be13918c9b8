# A cursor's restart undid the statements since its DECLARE

- **Found by:** independent testing of transactions (a model).
- **Symptom:** `COMMIT` succeeded without the writes made between `DECLARE ... FOR UPDATE` and a
  first `FETCH` that restarted, because a row had changed or `SKIP LOCKED` found none. The restart
  also dropped the reads and locks of the statement before the `FETCH`. At the weaker levels, such a
  cursor certified no empty range.
- **Cause:** One write position served both as what a statement sees and as what its restart undoes.
  A cursor takes it at `DECLARE`, but runs at the first `FETCH`, which also counted as a command
  that only reads.
- **Fix:** A writing or locking plan begins a statement, and requires certification, when it runs.
  Only its visibility dates from `DECLARE`.
- **Rejected:** Running the query at `DECLARE` would lock earlier than the manual says.
- **Cost:** None.
- **Tests:** `CursorTest.RestartOfFirstFetch*` and `CursorTest.LockingCursorCertifies*`.
