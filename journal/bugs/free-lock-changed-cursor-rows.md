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
- **Second fix:** A cursor before its first row, which has no scan yet, still followed every advance. It now
  counts as open too. As for one in the middle of a scan, a later lock does not make its own rows certified.
  That alone starved a retry which had locked and advanced at its first `FETCH` (`test_cursor_retries.py`), so a
  retry on the same connection now locks at `DECLARE`.
- **Left:** A query that has returned a row and is between two scans, as in `UNION ALL`, follows any advance
  (`test_free_lock_keeps_rows_of_cursor_between_scans`, an expected failure). Counting it would also count sorted
  cursors and finished look-ups, whose blocks would get 40001 for nothing. So does a portal that is only bound,
  unless a write or `LOCK TABLE` has started it.
- **Cost:** Beside a cursor whose tables have changed or exceed 1 MiB, a read under a free lock can
  be stale, and the commit then gets 40001, as in release 0.2.0. At `SERIALIZABLE`, so does a block that is [not `READ ONLY`](read-only-cursor-block-starved.md), if its
  cursor's rows changed between `DECLARE` and the lock.
- **Tests:** `CursorTest.FreeLockDoesNotChangeTheRemainingRows`, `SnapshotAdvancesAfterTheCursorIsClosed`
  and `tests/cluster/cursors/test_cursor_snapshots.py`.

## Failed attempt: pinned snapshots

To fix what is left, each read-only query kept its own snapshot through an advance, and the commit
required one snapshot that agreed with all reads. Independent testing (a model) found five regressions:

| Symptom | Cause | Test |
|---|---|---|
| Write skew at `SERIALIZABLE` | An advance recorded a closed cursor's reads as the running statement's, whose restart forgot them | `test_cursor_certification.py` |
| A lost update in a replayed retry, at cluster version 1 | The same move traced a `SELECT`'s reads as a later `UPDATE`'s | `test_replayed_retries.py` |
| A cursor under a lock missed the previous holder's commit | It kept a snapshot from before a postponed advance, uncertified | `test_cursor_certification.py` |
| A retry through a pool never committed | Its implicit lock came after the cursor's snapshot | `test_cursor_retries.py` |
| A retry that fetched after a lock never committed | Its implicit lock omitted the cursor's reads | `test_cursor_retries.py` |

A repair passed four of these tests, but had to recognize a retry by the text of its cursor's query, so
a retry with other parameters could still starve. The regressions were worse than a cursor that shows
later commits within one valid snapshot, so the mechanism was removed, with the tests of its behaviour.
It also aborted more: in one run of 45 s, 37% of the blocks that read changing tables through a cursor
and after a lock committed, against 65% without it.
