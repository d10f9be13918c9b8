# A bound portal, or a cursor between two scans, showed later commits

- **Found by:** Independent testing of portals (a model). Release 0.3.0 has the bug too.
- **Symptom:** Without any wait, asyncpg's cursor returned a row that was committed after it was opened. So did
  `SELECT 0 UNION ALL TABLE jobs` after its first row.
- **Causes:** Only a running scan or an unread `DECLARE` counted as an [open cursor](free-lock-changed-cursor-rows.md), and
  only a write or utility statement started a bound portal. After `LOCK TABLE` or `SET CONSTRAINTS`, Execute advanced
  the snapshot again, because Bind was not the block's first query.
- **Fix:** Every statement starts the bound queries. A query counts as open while its plan may read more: until its end,
  or until its first row if that follows a full sort or a hash aggregate, or is its only one. The Bind of a `SELECT` ends the
  advances to the first query.
- **Cost:** Such blocks now get the 40001 of those with `DECLARE`: beside a cursor whose tables have changed or exceed 1 MiB, the
  commit certifies what later statements read under a free lock. A `READ ONLY` block takes no implicit lock, so it loses
  for as long as those rows keep changing. A transaction with a query between a portal's Bind and Execute is not replayed.
- **Tests:** `test_portal_snapshots.py` and `test_cursor_snapshots.py`.

## Open: the lock of a changed row

`FOR UPDATE` of a changed row runs its statement again on a new snapshot, which every cursor follows. The advance validates the
fetched rows, so the block still reads one snapshot, but a later one than its `DECLARE`. `test_asyncpg_cursor_keeps_rows` has
the expected failures. If the cursor's remaining rows have changed too, no snapshot has both them and the locked row:

- Two snapshots were [tried and removed](free-lock-changed-cursor-rows.md#failed-attempt-pinned-snapshots). At `SERIALIZABLE`, a block
  that writes must certify the old rows, so it gets 40001 anyway.
- Storing the remaining rows before the advance either certifies them too, or permits write skew.
- Refusing the advance, as PostgreSQL does above `READ COMMITTED`, would give 40001 at the default level to the usual loop that
  fetches keys and locks their rows.
