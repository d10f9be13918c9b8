# Locks

## Problem

Certification makes every outcome correct, but some transactions never had one. `FOR UPDATE` only
certified its row, so 20 clients that locked a trailer of capacity 10 loaded 20 parcels at
`READ COMMITTED`. `SKIP LOCKED` skipped nothing: 30 workers claimed 57 jobs a second with 96% aborts.
Reservations guessed a retry from its duration, and blocks on four rows needed up to 72 attempts. An
update of 60,000 busy rows and a migration inside `BEGIN` failed every time.

## Decisions

The alternatives below were rejected by reasoning, not built, unless a number is given.

**Grants are log entries.** A direct reply would arrive one sync sooner, but the grantee has to wait
until it has applied the previous holder's commit anyway, and the grant is ordered directly behind
that commit. So the log costs nothing where it matters, and it gives every node a copy of the table.
The copy lets `FOR UPDATE` wait only if its row is really locked, lets `SKIP LOCKED` leave out most
taken rows before it asks, and is all that `pg_locks` reads.

**Nothing waits on the sequencer.** The first plan parked a write-set there until its lock was free.
That deadlocks outside the lock table: parked write-sets count against their origin's window of
outstanding bytes, which the holder's own commit needs. A parked commit cannot be withdrawn either, so
`lock_timeout` would have ended in 08007. Now the write-set is rejected, and its origin queues.

**A blocked write first sends a probe.** If it took a turn in the queue, it would usually use that
turn only to learn that the holder had changed its row. Every commit of a hot row would cost two
round trips. A probe ends with the current holder and delays nobody. Only a write that is blocked
again takes a turn, in a mode that all blocked writers share. With exclusive turns, one lock would
turn the autocommit writers of a hot row into a queue at 55 a second that never drains. With 500 such
clients and one block in 2,000 transactions, the row commits 8,448 times a second, against 8,856 with
reservations (one run each).

**The retry locks, not the loser.** Reservations were granted before the client got its 40001, so a
client that backed off or gave up left the row idle until a timeout. Now the loser only leaves a
history, and the next block that *reads* one of those keys takes the lock just before that read. That
needs no guess from durations, and no statement has to run again.

**The sequencer chooses among candidates.** Workers that start within one round trip all see the same
free job. Asking for one row at a time would take a round trip per collision, so a request offers 34
rows for `LIMIT 1`, and the sequencer grants the first that is free and unchanged.

**Advisory locks are rows that the sequencer writes.** As ordinary transactions on a table of locks
they would have needed two round trips, a reaper and a second deadlock detector. The next sequencer
reads the rows before it orders anything.

**One rule repairs every lost message.** Each epoch, and each node that becomes synced, causes a
complete report. A node releases whatever it is reported to have and no longer wants.

**Keys and ranges are one case.** The bounds of all requests cut the key space into segments with one
queue each. The deadlock search runs backwards from the requester, because behind a new request there
is usually nobody, while in front of it there may be 3,000.

**An index in a block** is built by transactions of its own under a provisional name. The block then
moves its snapshot past the one commit that added it, and overwrites that commit's catalog rows. An
advisory lock tells every node's supervisor whether the block is still open. Below 256 KiB the block
takes the table's lock instead.

## Results

Five nodes on the emulated network with data on tmpfs, on a machine whose load average was 40 to 90
on 32 processors, so single figures are noisy. Clients are spread evenly over the nodes. Runs took 3
to 25 s. The old and new runs did not alternate.

| Blocks | Reservations: commits/s, most attempts | Locks |
|---|---|---|
| Read one row and write it, 10 clients | 35, 9 | 51, 56, 55 and 39; 3 |
| The same, 3,000 clients | | 55, 3 |
| The same with `FOR UPDATE`, 10 clients | | 54, 1 |
| Four rows, 200 clients | 145, 72 | 209, 3 |
| A count that guards an insert, 50 clients | 25, 12 | 51, 3 |
| Two of 1,000 rows, 500 clients | 2,332, 9 | 3,442, 6 |
| Two Zipf-distributed rows, 500 clients | 237, 37 | 274, 4 |

The limit for one row is the mean round trip of the holders, 13.6 ms or 73 a second. The other 4.5 ms
of a turn are two batch intervals, a sync and the client's statements. Fairness has a price: in the
last row the p99 rose from 2.5 s to 7.2 s, because nearly all clients end up queued for the busiest row.

The job queue ran 789, 855 and 777 jobs a second with 30 workers, and 30, 31 and 32 with one, in
alternating runs. Its only abort came with a handover of the sequencer. PostgreSQL with quorum commit
ran 935 and 63, in one run each. It is faster for workers in its primary's site, because its locks
need no quorum, while a claim here waits for a log entry.

On three local nodes with 1.5 million rows and nine clients that update single rows, one run each:

| Statement | Attempts by the client | Duration | Longest wait of a small write |
|---|---|---|---|
| Autocommit update of 60,000 scattered rows | 1 | 1.0 s | 0.44 s |
| The same in a block | 2 | 1.1 s | 0.31 s |
| `CREATE INDEX` in a block, online | 1 | 5.4 s | 0.09 s |
| `ADD CHECK` in a block, under the table's lock | 1 | 0.8 s | 0.82 s |

Ten workers of one node with jobs of 20 ms ran 242, 204 and 200 a second. The same loop with two plain
commits in place of the claim and its commit ran 220, 189 and 206, so a claim costs one commit.

`evening-sort` takes almost no lock. Its servers' CPU per write was 407, 375 and 358 us before and 465,
556 and 354 us after, in alternating runs in which the unchanged client's own cost varied from 66 to
91 us, so that comparison shows nothing. In a profile of an overloaded run, the functions of locks and
confirmations had 0.4% of about 12,000 samples, not counting what is inlined into others.

## What went wrong

- `SKIP LOCKED` had no limit but the table's size. With 250,000 rows it failed three times out of
  three, each time with a view change, most likely because the sequencer releases them in one step.
  It now stops at 16,384 rows.
- `FOR UPDATE` of 250,000 busy rows restarted for each batch in which a row had changed, and failed
  after 7 s. It now locks the remaining rows before it restarts, and commits in 2.8 to 3.8 s.
- The first version ended locks only when their node left the view. But a member that lags refuses
  all submissions, its own releases too, so it would have stopped the other nodes' writers.
- A commit, the removal of its advisory lock's row and the report are three entries. If the epoch ends
  before the third, the release looks like a loss, and would have closed a connection whose commit
  had succeeded.
- One simulator seed in 3,000 lost a request just after its node had caught up: the sequencer had not
  yet heard that the lag was over. A command now counts as that news. The first guess was wrong, but
  found another gap: near its lag limit a node could refuse a release without a change of state, and
  so would never repeat it.
- A blocked write that removed a key took its turn in the exclusive mode, as `DELETE` locks a row in
  PostgreSQL. But every update of an indexed column removes an entry, so the turns of writers blocked
  each other's commits. Removals now have a mode of their own that is compatible with all writes.
  Fault tests had hung while a replay carried no claim, and so was blocked by its own turn. That cause
  comes from reading: the hang no longer occurred when it was investigated.
- Three reroutes of `evening-sort` starved on separate machines. They retry on any connection, and lost
  on a reverse scan with `LIMIT`, whose certified range starts at a key that the retry does not name.
  Every contention test had retried on one connection or scanned forwards. A history now matches by
  either bound, and includes each written row that has changed. With 100 parcels at 1,500 writes a
  second on three nodes, 33 failures and a p99 of 4.3 s became none and 71 ms (one run each).
- From its second wait on, a commit requested all its rows in the mode of the blocked one, so a deletion made its updates wait
  for `FOR KEY SHARE`. Its reservation of ranges had no timeout either: behind one idle holder, it blocked other rows for over 70 s.
  A commit now waits only for single keys that need the requested mode, and reserves the rest with a timeout. The same writer then waited 0.1 to 0.2 s.
  A wait budget alone would not help, since it charges only granted requests. One request with a mode for each key would need a new encoding of `LockKind::write`.

## Not done

- Row locks end with every change of sequencer, a planned handover included. The old sequencer could
  pass them on.
- A large update's implicit lock covers its scattered rows with ranges, so it delays writers of the
  rows between them. Exact keys would need a table that grants and releases in several steps.
