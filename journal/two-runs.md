# A READ COMMITTED statement runs at most twice

## Problem

A statement ran on one snapshot, locked its keys, and ran again if a row had changed, up to 64 times. Routines then needed exceptions: locks
that were due before another lock, snapshots between their statements, nested statements that ran again alone, and views that were validated later.
A run could hold some locks, owe others and inherit a third set, with limits of 8, 32, 64 and 1,024. Six known issues came from those limits.

## Options

| Option | Verdict |
|---|---|
| Repeat the statement, as before | Cannot give a trigger a new snapshot, or survive an irreversible effect |
| Always lock and recheck each row | A round trip for each write of a trigger, also without contention |
| A speculative run, then one that locks and rechecks | Chosen. The first keeps one round trip; the second needs no repetition |
| Continue a validated speculative run as the final one | Saves a run before a sleep, but its one request would fall under a later handler's savepoint |

## Design

- **The speculative run** is as if the whole statement had happened at its grant, so it validates every read. That replaces the tracking of
  earlier holders. It never waits while it owes keys, and `record_effect` abandons it before an irreversible effect.
- **The final run** moves the transaction's snapshot after each grant. Scans keep their view, so `find_concurrent_change` compares two snapshots.
  The optimizer lists the conditions and projections that a new version can change. Those on the primary key are left out, so a point update has none.
- **New keys and parents** are locked at the end of their own plan, with one request. A changed key then gives 23505, and the
  foreign key is checked again under its lock. No nested statement requests an outer plan's keys, so no handler can release them or catch their timeout.
  Until then they count as unlocked writes, which the commit validates: a path that forgets a lock gives 40001 and no lost update.
- **Reserved locks** replace the inherited ones. A discarded run's locks, its free keys, and rows that are read ahead are reserved. Using a key
  adds it to the held locks at the current position, so savepoints need no special case. A wait first releases the unused keys.

| Invariant | Assertion |
|---|---|
| A final run changes only rows that it has locked | `RowWriter::encode_old_row_key` |
| A speculative run that can be discarded has no irreversible effect | `record_effect` |
| A final run is not retried for a changed row | `choose_recovery` |
| No statement waits with an unused lock | `TransactionLocks::prepare_wait` |

`quorate.force_retry = final_run` skips the speculative run, and `statement` discards it after its grant.

## What still repeats

A final run starts again for what no lock protects: schema objects, deadlines and keys beyond the limits. Replanning in place would have been a
third kind of repetition.

A changed primary key looks like a deletion. The first build skipped such a row, and PostgreSQL's `eval-plan-qual-trigger` spec showed the lost update.

| Option | Verdict |
|---|---|
| Follow a unique secondary key | Misses tables without one |
| Store a pointer from the old key | Exact, but a new kind of stored key |
| Run again after every deletion | Queues that delete their jobs would repeat all the time |
| Run again if the deleting commit has also added a row to the table | Built first. It missed shifted and swapped keys, and repeated a queue that replaces its jobs |
| A log record for each statement that changes keys | Built next. It searched the log since the view only for a skipped row, so it missed a key that another row took and changed again. A statement that could not run again skipped the row |
| A log record for each changed key | Chosen. `MovedRows` searches the log for every row that differs from the view. A node remembers the part without such records, so a hot row's waiters read each entry once. The records are exact enough for a statement that cannot run again to get 40001 |
| Follow the row to its new key, as PostgreSQL does | Not built. The recheck omits the conditions on the key, and the row's next lock would be out of order |

A `LEFT JOIN LATERAL` kept a partner that no longer matched its locked row, because the subquery's conditions are below the join. Of 16 shapes of joins, three differed from PostgreSQL 15 in
a final run. The recheck now includes the conditions of a subquery without aggregates or limits, and PostgreSQL too keeps the partner from the others.

The record for the whole table at first belonged to a batch's 65th row, whose replay withdrew it, and a statement then missed the later rows. It now belongs to no row.

Independent testing (a model) found a lost row in the first build: `UPDATE t SET id = id + 1` gave a concurrently deleted key to another row, and then took
the scan's old row at that key for its own write. The comparison now ignores the writes that follow the view.

A block that changes the schema validates its earlier reads. A final run's scan has read the version before the recheck, so such a block always got 40001 after a wait.
`EarlierReads` now keeps those reads apart, and ignores their locked keys.

Two updates of 3,000 rows caused an election. The second one's waiting request made the first lock row by row, and the sequencer examined all of the waiter's keys after each
release. A reservation now passes the waiters for its own transaction, and the sequencer removes a commit's locks before it examines any waiter.

## Statements that arrive together

A write without an effect confirms its reads with a barrier. Statements that the node had received before one barrier share it, since their client cannot have
acted on a later commit. Deferring all confirmations to the end of a pipeline would have needed results that can be withdrawn. The limit of 100 ms keeps a statement after a sleep current.

## Generated keys stay locked

[Pending inserts](pending-inserts.md) have since removed their round trip. An earlier build took no lock on keys from `nextval` or `gen_random_uuid`, nor on the keys of a new parent's children, and validated them at the commit. It is commit cce3b775. Independent testing (a model) found two faults, so it was reverted:

- After another session had committed the same key, the block's next snapshot showed that row's index entries beside its own row. Each new snapshot would have to validate the keys.
- A key stayed exempt after a rollback of its parent's insert, so an upsert of it got 23505 at the commit.

## What stayed

`DeferredWriteLocks` serves transactions that cannot restart with write locks: a later statement of an implicit transaction, a replayed block, and a block after a
schema statement. Only its state for a statement that left the level midway is gone. Its unchanged rows have moved to the commit's claim, apart from the request before a later lock.

Neither it nor the limit of 64 runs depends on the cluster version, so the end of version 5 would not remove them:

- Without `DeferredWriteLocks`, a `SKIP LOCKED` search after an unlocked write must be certified, which [gave 40001 to 80% of a queue's jobs](bugs/skip-locked-missed-lock-holder.md). Restarting with write locks is
  impossible once a result has been sent, and taking them from the start would cost every implicit transaction a round trip for each write, and its replay.
- The limit bounds only `FOR UPDATE` above `READ COMMITTED`. A final run would recheck one row on a later snapshot than the statement's other reads, which those levels forbid. So the whole statement runs again, and new rows can keep it doing so.

## Costs

A routine that sleeps between batches in one transaction pays a round trip for each write after its first sleep; it used to pay 32 and one for the rest.
A sleep before any read or write keeps the speculation, so a procedure that commits each batch is unaffected. A loop that writes is given 5 s before its stale reads
end the speculation, because the final run requests only those keys together that the first run has reached.

## PostgreSQL's isolation specs

`isolationtester` ran the 90 specs of PostgreSQL 15 that need no `SERIALIZABLE` or prepared transaction.

| | Permutations with PostgreSQL's exact output, of 746 that ran |
|---|---|
| Before | 392 |
| Two runs | 392 |
| With `final_run` | 398 |

With partitions in place of inheritance, `eval-plan-qual` runs too. It and its trigger variant then match in 35, 35 and 38 of 99. Most of the others differ in
plans, `ctid` values or the number of a condition's notices.
