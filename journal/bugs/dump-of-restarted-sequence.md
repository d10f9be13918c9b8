# An older snapshot read a restarted sequence as never used

- **Found by:** Independent testing of clients (a model).
- **Symptom:** If a sequence was restarted or dropped during pg_dump, the dump had the rows of its
  table and `setval(s, 1, false)`.
- **Cause:** The reader took the definition from its snapshot, and the counter from the latest one,
  in which the change had discarded it.
- **Fix:** If the latest snapshot has no key of that counter, the position comes from the reader's
  own.
- **Cost:** None.
- **Tests:** `RerunTest.OlderSnapshotReadsThePositionOfARestartedSequence`.
