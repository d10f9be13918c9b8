# An open cursor or any schema change kept the snapshot from advancing

- **Found by:** Independent testing of transactions and of clients (models).
- **Symptom:** Beside a partly fetched cursor, reads after a lock wait missed the previous holder's
  commit, and an empty `SKIP LOCKED` got 40001 at every retry. A waiting `FOR UPDATE` got 40001
  after an unrelated `CREATE TABLE`.
- **Cause:** The advance was refused while a cursor's iterator needed the old snapshot, and within a
  statement after any change of the catalog.
- **Fix:** A cursor keeps its own snapshot until its next row, and then continues on the
  transaction's; the advance has validated the range that it passed. A restarted statement switches
  to the new catalog, in which its own look-ups are validated as unchanged.
- **Failed attempt:** It first advanced beside a cursor after every grant. Independent testing of locks
  (a model) found that a job which locks each fetched row then got 40001 when an earlier row changed.
  Skipping the advance brought the stale reads back for a lock that was free. That advance is now
  tried up to 64 times, and its failure leaves the later reads to certification.
- **Cost:** None.
- **Tests:** `CursorTest.SnapshotAdvances*`, `CursorTest.RestartedWrite*` and
  `tests/cluster/queries/test_false_errors.py`.
