# A free lock changed the remaining rows of a cursor

- **Found by:** A review of the fix in `snapshot-did-not-advance-after-lock.md` (a model).
- **Symptom:** After `FETCH` and a lock that needed no wait, the cursor skipped a row that another
  session had deleted since, and returned one inserted since. PostgreSQL and release 0.2.0 do neither.
- **Cause:** The advance after a lock validated only the fetched rows, and cursors follow the snapshot.
  An implicit lock advanced in the same way.
- **Fix:** Beside a cursor with rows left, such an advance requires every table of the suspended
  queries to be unchanged. Otherwise later reads are certified, and it is tried again after `CLOSE`.
- **Rejected:** Leaving the cursor on its own snapshot. The transaction would read two snapshots, and
  could see part of another one. So after a wait or a restart, the cursor still follows.
- **Left:** As in release 0.2.0, a cursor with no scan in progress, as before its first `FETCH`, follows
  any advance. Refusing that advance would give 40001 to blocks that commit in that release.
- **Cost:** Beside a cursor whose tables have changed or exceed 1 MiB, a read under a free lock can
  be stale, and the commit then gets 40001, as in release 0.2.0.
- **Tests:** `CursorTest.FreeLockDoesNotChangeTheRemainingRows`, `SnapshotAdvancesAfterTheCursorIsClosed`
  and `tests/regressions/test_cursor_snapshots.py`.
