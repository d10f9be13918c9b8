# Finding afterwards why it was slow

## Problem

An autocommit `UPDATE` took 2.0 ms at the client and 0.022 ms in `pg_stat_statements`. A row on which blocks had queued for 208 ms each was in no view afterwards.

## Statements

Every wait already had a scope that names it for `pg_stat_activity`. That scope now also reads the clock twice, so no wait needed a change.

An implicit commit follows its last statement's `CommandComplete`. So the session holds that call back until the next statement or the end of the request, and adds the commit and its error to it.
A detached commit and a rerun need no case of their own.

Percentiles of nodes cannot be added, so each entry has a histogram with four buckets for each power of two, and the view merges those.

The status page has no login. A normalized text has no values, but names tables and columns, so the page shows only the `query_id` and the first word.

## Contention

Only the last option was built, so there are no figures for the others.

| Option | Verdict |
|---|---|
| Each node notes the holder when it applies a waiting request | Exact, but a search on the apply thread for each wait of a hot row |
| The statement's ID in every lock request | Names the statement that took the lock, for 8 more bytes in the log per request and a new format |
| The waiter asks the holder's node | Its own grant then waits for that round trip |
| **A thread samples the sessions that wait** | Locking is unchanged. It misses short waits, and names the holder's latest statement |

A ring of all events would cover half a second of a row with 20,000 conflicts a second. With one event per key and second, 10,000 events cover 2.8 hours of one hot row, and at least 10 minutes.

A conflict names no winner: the log has the winning entry, but not its session.

## Cost

Two single nodes ran `evening-sort` side by side, at 5,000 writes a second with 300 connections, on a machine at load 100 to 130. Four runs of 10 s took
178, 201, 196 and 207 us of processor time per commit before, and 178, 195, 193 and 190 us with the statistics, slot retention and transaction identifiers. The noise would hide a cost of about 5%. A quiet machine has not been measured.
