# The locks of bulk statements

## Problem

A large statement that lost took a lock of at most 64 KiB. A few thousand scattered keys were widened over most of the table, and a range was held
for up to a minute. An update of a million rows stopped all commits for 3.9 s.

## Exact keys

| Option | Result |
|---|---|
| Hashes of the keys | Not built. Queues, deadlocks and ranges all compare keys, and the keys are hardly longer than their hashes |
| Every key, up to 1 MiB | 5,000 scans in six uploaders still gave the live load a p99 of 315 ms, and each node indexes a request in one step |
| **The existing rows, merged only where no other row lies between, up to 256 KiB** | Chosen. A dense update is one interval, and an upload's new events need no lock |

Beyond that size the intervals still widen, because a statement on a nearly quiet table must commit. The budget bounds the harm.

A staged transaction has three attempts, and its lock came after four losses unless it had 1,024 keys. Staging now counts as large too.

## The budget

The sequencer adds up the time that other requests wait in the lock's queues. I first counted refused commits, which charged one writer three times, and
went on charging it after its `lock_timeout`: independent testing saw the budget end after 2.6 s. The origin could count the waiters in its copy of the table,
but its statement may be busy or paused, and parked replays are in no report. Each lock of a transaction gets half of what remains of 120 s, so no node
needs to learn what the earlier ones have used.

With r blocked writers a second, the sum reaches 60 s after the square root of 120 / r seconds: 100 ms at 12,000, and 350 ms at 1,000. A lock
lasts at least 100 ms, so that a small range with thousands of clients still commits once per round trip.
