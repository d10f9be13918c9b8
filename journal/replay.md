# Replay

## Problem

An evening sort written without knowledge of Quorate opens a block for each scan and also updates a
trailer's totals. It ran at 2,785 a second with a p99 of 5.8 s, because a row takes one commit per
round trip. Merged increments did not help: they covered only `n = n + constant` on integers, and one
`now()` or numeric sum left 67 commits a second on a row against 62 without them. They were also a
second mechanism beside the sequencer's reruns, with cases in the write buffer, the read-set, the
conflict index and the executor.

The reruns had a fault of their own. They ran to their end, one at a time, limited by a row count. A
statement that parsed JSON in 1,000 rows passed that limit, and a queue of such statements blocked an
unrelated counter for 30 s, and for 48 s after their clients had left.

## What runs again

| Option | Result |
|---|---|
| Replay the client's raw messages in a session on the sequencer, and compare a hash of the output | Covers every command, but the sequencer would parse, bind and format for every hot commit of the cluster, on one thread. Not built. The origin does this, to restart an implicit transaction |
| Replay every statement | Built. It remains as the second attempt |
| **Replay the statements that use a hot key, and those connected to them through written keys** | Chosen |

Both were measured with `trailer-sort` on 1 million cached parcels, five nodes on the emulated network,
alternating, with one line changed to select every statement. The machine was shared, at a load of 66
to 94 on 32 processors, and carried only 6,500 to 9,200 of the 10,000 blocks offered per second, so
only processor time means anything.

| Microseconds of the replay thread per commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Every statement (4) | 30.0 | 27.4 | 24.3 |
| Contended statements (about 2) | 20.2 | 20.4 | 20.6 |

I had expected a half, and it is a quarter. Certifying, ordering and indexing the commit cost the same
either way. At 21,000 a second, where the thread wakes less often, a replay took 13 us: 35% to read the
two rows, 26% to combine, certify and order, 12% to index the unapplied commits. One thread therefore
ends near 75,000 a second. The larger gain was not measured: with data beyond memory, the parcel's row
and the event's uniqueness check are disk reads, which a whole replay repeats on the sequencer while
every other replay of that depot waits.

The price is a trace of which command used which key, and a check on the sequencer that the replayed
and the retained statements are still independent, since a replay can read other rows than the first
execution did. A foreign-key reference to the hot row is no dependency, or every insert of a child row
would be replayed too.

Every implicit transaction pays for the trace, and for the restart point and message log of
[implicit-reruns.md](implicit-reruns.md). In one profile of `evening-sort` those functions and the
look-ups of hot keys were about 2.5% of the SQL threads' samples.

## Rates

Single runs of 8 s with 3,000 connections, on the same shared machine at a load of 55 to 66. Each
passed its data check without an abort.

| Workload | Offered per second | Committed | p50; p99 in ms |
|---|---|---|---|
| `hot-row` | 30,000 | 29,985 | 25; 47 |
| `trailer-sort --trailers 1` | 10,000 | 9,824; 202 arrivals found no connection | 31; 770 |
| `trailer-sort` | 30,000 | 20,751, with the replay thread 27% busy | Overloaded |

PostgreSQL 15 with quorum commit ran `trailer-sort` at 172 and 158 a second with 60 and 500 connections,
and Galera at 118 and 199, on 50,000 parcels. The busiest depot is in a fifth of the blocks, and takes one
commit per round trip there. PostgreSQL first ran at `SERIALIZABLE`, with seven aborts per commit; the
workload now uses each server's default level. One earlier Galera run failed its check. The benchmark
ignored an abort that arrived on a filler statement, and both runs passed once it did not.

## Volatile values

The old request carried the session's sequence values there and back, and `random()` not at all. Now
every call of a volatile function is recorded with a digest of its arguments, at the one place where
functions are called, and a replay is answered from that record. No session state moves, `nextval` never
waits on the sequencer, and a function that is added later is covered. A replay that makes other calls
is declined.

## Errors

The sequencer used to return SQL errors, and the origin undid the messages after the failed one. Now it
only declines. The entry that says so is a barrier, so the origin restarts the transaction on a
linearizable snapshot and finds the same error itself, with no further round trip.

A declined replay is not yet a conflict. A hot key need not have changed, and at `READ COMMITTED` a
replay validates reads that a plain commit would not. So the origin revalidates the first execution,
and submits that if it holds.

## Slow replays

Each replay is a fiber. One that waits for the disk or uses up its time slice lets the others pass,
except those that share one of its hot keys: they would make it lose every time. The budget is 25 ms of
the thread's processor time, planning included, and not a count of rows.
The sequencer cannot tell that a client has left, so every
request also expires after one second, or at its `statement_timeout`.

The origin has no estimate of cost any more. It would have to be a time, which a loaded machine
inflates, and a wrong refusal costs a hot row its throughput, while a wrong attempt costs 25 ms.

## Locks

At first a transaction that held a lock was not replayed, so one `FOR UPDATE` of a parcel put its block
back at one commit per round trip on the trailer. The request now carries the claim, and only the
locking statement is retained.

I feared that a reader's exclusive lock would turn the replays of its row into a queue. With 120
pgbench clients on three sites, each block inserting a row, updating one of three trailers and upserting
one total (one run of 7 s each, shared machine):

| Beside the scans, one transaction in 300 | Blocks per second | Retries of scans | Retries per reader |
|---|---|---|---|
| None | 3,400 | 0 | |
| Reads a trailer's count and resets it | 2,910 | 0 | 1.8 |
| The same with `FOR UPDATE` | 3,310 | 0 | 0 |

## Mixed releases

I first let each release decline the other's requests, and took a slower hot row during an upgrade for
harmless. It was not: under 15,000 writes a second, counters reached a p99 of 4 s and 634 transactions
failed, and with large data that phase lasts hours. `legacy_forwarding.cc` now converts in both
directions. That conversion was later deleted; [a list of portable statements](replay-between-releases.md) replaced it.

## A large transaction that loses

A 20 MB `UPDATE` beside small ones was replicated 33 times, and each copy stayed for an hour. A staged
attempt now counts as 16 of the 32 restarts, its retry takes locks, and a loser discards its fragments.
It must not do so after an unknown outcome, because the commit may still name them.

## The commit as a state machine

`CommitProtocol` replaced three loops that ran on fibers and that the simulator had imitated by hand.
The simulator's clients now use it, with the production staging, revalidation and independence check.
Nine bugs were planted in those, and each was found. One older planted bug, a sequencer that accepts
requests of an earlier epoch, was no longer found as a repeated commit: every replay now names a
snapshot, which the new sequencer rejects as too old. The simulator therefore also sends requests
without one.

Three algorithms had merged key ranges: the cover of a staged commit, the compaction of a read-set and
the union of intervals. They are now `KeyIntervalSet`. I considered dropping the check against the log,
which would have left the origin one way to revalidate. A comparison of snapshots takes as long as the
transaction is large, though, so a gigabyte would have had to lock its ranges for seconds.
