# A lock changed the rows of a cursor

- **Found by:** A review of the fix in `snapshot-did-not-advance-after-lock.md` (a model).
- **Symptom:** After a lock, a cursor skipped a row that another session had deleted since its
  `DECLARE`, and returned one inserted since. So did a bound portal, and a cursor in a retry that took
  an implicit lock. PostgreSQL's cursors are insensitive.
- **Cause:** A lock advances the transaction's snapshot, and cursors followed it.
- **Fix:** A read-only query pins its snapshot (`SnapshotPins`), and its reads after an advance are
  recorded apart. The commit needs one snapshot that agrees with all reads and written keys: the
  latest or, unless the cursor's reads are certified, the cursor's. So no committed block has lost an
  update or seen part of another transaction. An implicit lock does not advance beside a suspended
  query until the block writes, because a block that only reads must not abort.
- **First attempt:** A free lock advanced only if the cursor's tables were unchanged and within 1 MiB.
  That missed cursors with no scan in progress and every lock wait, and is removed.
- **Cost:** A block that reads both a changed row through its cursor and the new state gets 40001 at
  `COMMIT`, which PostgreSQL allows at `READ COMMITTED`. The commit compares the cursor's later reads once.
  In one run of 45 s, with both tables changing all the time, 37% of such blocks committed, against 65% before.
- **Tests:** `tests/regressions/test_cursor_snapshots.py` and `CursorTest.*`.
  `SnapshotAdvancesAfterALockBesideAnOpenCursor` asserted the changed rows, and now asserts PostgreSQL's.
