# A bound portal, or a cursor beside the lock of a changed row, shows later commits

- **Found by:** Independent testing of portals (a model). Release 0.3.0 has the bug too.
- **Symptom:** Without any wait, asyncpg's cursor returns a row that was committed after it was opened.
- **Causes:** A portal that is only bound does not count as an [open cursor](free-lock-changed-cursor-rows.md) until a write
  or utility statement starts it, so an advisory lock advances its snapshot. After `LOCK TABLE` or `SET CONSTRAINTS`, Bind
  is not the block's first query, so Execute advances again. `FOR UPDATE` of a changed row runs its statement
  again on a new snapshot, which every cursor follows.
- **Not attempted:** Refusing the advance for a changed row would give 40001 to the usual loop that fetches keys and locks their rows.
- **Test:** `test_asyncpg_cursor_keeps_rows`, with expected failures.

## An attempt, undone

Commit 7c7533d started bound queries before every statement, and counted a query as open while its plan could read more. That fixed
the cases with a free lock, and the [starvation of blocks without writes](read-only-cursor-block-starved.md), and passed the test
suites. It was undone because it weakened a promise: a block with a query between a portal's Bind and Execute was no longer replayed.

**Status in release 0.5.0:** the test passes, and is no longer an expected failure. The text above is from before that.
