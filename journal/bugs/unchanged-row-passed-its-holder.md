# A write that left its row unchanged passed the row's holder

- **Found by:** Independent checking of histories (a model).
- **Symptom:** At `READ COMMITTED`, a function used `ON CONFLICT DO UPDATE ... WHERE false`, or an `UPDATE` that a trigger skipped, as its mutex. An autocommit call did not wait for a block that held the row, and both issued one invoice number.
- **Cause:** A transaction without write locks only certified such a row. The sequencer makes a commit wait for the locks on its written keys and parents, and this row is neither.
- **Fix:** `DeferredWriteLocks` keeps these rows, and locks them before the transaction's next lock or its commit. The request includes the written keys, so that the commit does not wait for one while it holds the others.
- **Rejected, without code:**
  - Writing the row again: such upserts exist to avoid that write, and it would abort serializable readers.
  - Naming it in the commit's claim: a reference does not conflict with `FOR NO KEY UPDATE`, and the sequencer of 0.4.0 knows no other kind.
  - Beyond the limit on locked keys, waiting for the current holders without a lock: the next holder could read before the commit.
  - Locking only the unchanged rows there: the commit would wait for a written key while it holds them.
- **Missed at first:** Beyond that limit nothing was locked, because the transaction knows no table boundaries. It needs none: `KeyIntervalSet` merges the neighbours within an index first.
  The request now has ranges, as that of a block does, of 16 KiB for each mode. They span two tables only if one range for each index is larger.
- **Cost:** One round trip for a transaction that has both unchanged rows and writes. Beyond the limit it also waits for the holders of rows between its own, and delays their writers until it commits.
- **Tests:** `tests/cluster/locks/test_unchanged_row_locks.py`.
