# `WITH HOLD` and `SCROLL` cursors ran at `DECLARE`

- **Found by** the `portals` file of PostgreSQL's regression suite.
- **Symptom:** a volatile function in such a cursor missed the block's later writes, and ran for rows that were never fetched. A locking clause, which PostgreSQL refuses there, was accepted.
- **Cause:** both kinds stored all their rows when they were declared.
- **Fix:** they stream like any cursor. A scrollable one stores the rows that it passes. The commit stores the remaining rows of a holdable one, after the deferred triggers, and repeats both steps while either produces more work.
- **Failed attempt:** streaming every such cursor. Independent testing (a model) then got 40001 in 57% of contended `READ COMMITTED` blocks whose cursor called a function that writes. That write waits by running its statement again, and a fetch cannot, because rows of its view may have been sent.
- **Later fix:** at that level such a cursor went on running at `DECLARE`, and a plain cursor got that 40001. Now a fetch gives its routines [statement snapshots](routines-kept-their-first-snapshot.md), so all of them stream (`test_writing_cursor_functions.py`). Each fetch then costs a barrier, and each write a round trip.
- **Cost:** an error in a held cursor's unfetched rows now fails the commit, as in PostgreSQL. Until then the cursor keeps its view, and so the snapshot. PostgreSQL may compute a scrollable cursor's row again; here it never is.
- **Test:** `tests/cluster/routines/scripts/cursor_functions.sql`, `VolatileFunctionsRunAtTheFetchOrTheCommit` and `CommitChecksTheWritesAndErrorsOfAHoldableCursor`.
