# Queues for keys and for ranges

## Problem

The bounds of all intervals divided the key space into segments, each with one queue. So a waiting table
lock took two slots for each locked row of its table, on the sequencer and again in every node's applier.
Commits paused for up to a second, and from about 30 waiters on, table locks and the holder's own row locks got 53200.

## Options

| Option | Outcome |
|---|---|
| Intention locks on the table, as in PostgreSQL | The sequencer knows no tables, and implicit locks need arbitrary ranges. Not built |
| One interval tree | Finds every overlapping request, so a table lock would visit all compatible rows. Not built |
| Single keys in ordered maps, and segments for ranges alone | Built |

There is one map for each mode, so a search for a conflict skips any number of compatible requests, and one
more for the waiters. The seeded comparison with a brute-force model passed unchanged, and now draws a mode for each interval.

## Result

One owner locks 16,000 rows in 16 requests, table locks queue behind it, and all are released. Processor time
of `LockService` in milliseconds, in three alternating runs:

| Waiting table locks | Total before | Total after | Longest step before | After | Refused before |
|---|---|---|---|---|---|
| 0 | 48, 36, 43 | 10, 8, 11 | 14, 10, 12 | 4, 3, 4 | 0 |
| 28 | 433, 155, 289 | 10, 9, 11 | 26, 19, 23 | 4, 5, 5 | 0 |
| 600 | 296, 227, 210 | 13, 14, 14 | 25, 22, 20 | 4, 4, 5 | 569 |

None is refused now. The longest step is the release of the 16,000 rows. Ranges that overlap many other ranges still
take a slot in each segment, and keep their limit.

## A large waiter behind many small locks

Each removal of a blocker examined the waiter from its first key. A block of 5,000 single-row updates, with one bulk update waiting,
thus stalled the sequencer for 3 to 7 s and caused elections. Removing a commit's locks in one step fixed only the commit, and then the loss of a node; a rollback
still sent one command per lock. A waiter now remembers the key at which it was blocked, which covers every path, and the removal in one step is gone.
