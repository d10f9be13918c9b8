# Locks beside hot counters

## Problem

[Replay](replay.md) was reported to help little once blocks mix row locks with hot counters. `compare_workloads.py` has such a
block in two orders: it locks and charges an account, and increments a product's and a region's counter.

With the lock first, replay carried 3,349 blocks a second against 203 without it, with 200 clients. With the counters first,
blocks got 40001 at the lock, and pgbench even aborted its run. There were three causes.

1. **A lock wait advanced the snapshot only if nothing that the block had used had changed.** A hot counter always has. So each
   block that waited for its account was aborted before its commit could replay it. After two such losses its retry took an
   implicit lock on the counter, which stops every replay of that row for a round trip. A query of a column that never changes
   failed in the same way, such as that of the warehouse's tax in `tpcc`.
2. **A Parse could report that conflict.** pgbench prepares a statement at its first use, and does not expect 40001 there. The
   conflict now waits for the next statement. It is reported at once only if the Parse fails, since a later catalog might have let it succeed.
3. **A lock is a round trip.** With it a block takes two, so 100 clients reach about 3,000 a second however little they conflict.
   And a row that is locked or read before each write commits once per round trip, with replay or without. Those limits stay.

## Options for the first

| Option | Verdict |
|---|---|
| Advance the snapshot anyway, and force a replay at the commit | Not built: until then the block would read its stale counter beside newer rows |
| Roll back and run all earlier statements again | Not built: savepoints, locks and deferred checks refer to positions among the writes |
| **Replay the affected statements in a separate transaction on the new snapshot, and copy their values** | Chosen |

The replay must give the same results, and each statement must read and write the same keys in the same order. Then the
recorded reads and the dependencies between statements still hold, and only values differ. Those are replaced in place, in every version
of a key. Adding them as new writes would have lost an update: `ROLLBACK TO` would undo the new value and keep the stale one.

The block is then exactly as if it had begun on the new snapshot, so the commit needs no change. A block with pending
deferred checks is not replayed in this way, because those may hold the stale values.

## Result

Blocks a second with 200 clients, and the worst p99. Two clusters ran at the same time on a busy machine, one with this replay disabled.

| Order | Without | With |
|---|---|---|
| Counters, then the lock | 627 / 789 / 859; 2,394 ms | 2,999 / 3,370 / 3,058; 189 ms |
| The lock, then the counters | 3,268 / 2,954 / 2,763; 202 ms | 3,213 / 2,785 / 2,832; 184 ms |
