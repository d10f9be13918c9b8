# Write locks at READ COMMITTED

## Problem

Each statement of such a block has its own snapshot, but a commit is certified from one. So something else
must protect a statement's written keys, its parents and its searches for children until the commit.

## Which keys

The written keys come from the write buffer, and an index must be declared to be exempt. The opposite,
where `RowWriter` names the keys to lock, would lose an update wherever a later feature forgets one. Entries
of a ready index that is not unique contain their row's key, so the row's lock covers them. Those of an index
that is being built do not, because a step of the build writes them without the row.

The first design locked every key that a constraint had read. `INSERT ... ON CONFLICT DO NOTHING` followed by
`SELECT ... FOR UPDATE`, in two blocks, would then deadlock, and does not in PostgreSQL. A statement now only
awaits a block that has removed the conflicting key, and holds nothing. It first looked for that block when it
met the key, and missed it in 2 of 20 test runs, because its node had not applied the grant. It now looks after its barrier.

## After a change of sequencer

| Option | Outcome |
|---|---|
| Store row locks in the log, like advisory locks | One more write for each statement. Not built |
| Validate from the block's latest snapshot | Wrong: that snapshot can already contain a commit that followed the loss |
| Keep each statement's snapshot | A long block would pin many versions of the storage. Not built |
| Keep the count of present keys, and their latest commit | Built: 16 bytes, and equal exactly if no key has changed |

Locked keys alone are not enough. A block deletes a parent, the lock is lost, and a child commits: the parent's
row is unchanged. So the searches for children are validated too.

`LockClient` could request lost locks again at once, while their session is idle. A commit would then find
its locks granted before anyone had validated them, so the session does both, at its next statement.

## Large statements

One owner's release is one step of the sequencer, so 16,384 keys stay the limit.

| Beyond it | Existing keys | New keys |
|---|---|---|
| Ranges | Built. Writers of the rows between them wait | Random keys, such as UUIDs, would lock the whole table for every bulk load |
| No lock, and validation at the commit | A large `UPDATE` beside other writers would never commit | Built. Only a real duplicate gives 40001 |

## Parents at the other levels

A child's commit waits for `FOR UPDATE` on its parent. If the child's transaction holds a lock that the parent's
holder asks for, that is a deadlock which PostgreSQL avoids, since its child locks the parent at the `INSERT`.
Locking every parent would charge two log entries to transactions that take no lock. But only a holder
can be in a cycle. So a transaction requests its parents once it takes another lock, without waiting for the
reply, and the request ends if it is part of a deadlock. If the parents turn out to be locked, the other lock is
released and requested again behind them.

## Schema changes

A statement adds its table's key to its lock request, in mode `row_exclusive`, and a second key for each
table that it references. A schema change takes both in mode `share`, at the end of its statement and when an
online change completes. Optimistic commits write neither key, so they pay nothing and never wait.

The lock only avoids a conflict. Certification still decides, so a lost lock costs a 40001 and nothing else.

A write that waited runs again on the new catalog. For that, planning leaves no dependency at this level:
the execution repeats the look-ups. Its parameters are already decoded and its columns described, so
`require_unchanged_types` gives 40001 if the new catalog would type them differently.

Rejected: a lock on the table's range, which makes every optimistic commit wait behind a waiting change; and a
separate request for the table, which doubles a statement's round trips.

`FOR UPDATE` locks a third key, with a separate request whose reply it does not wait for: the groups of
`SKIP LOCKED` leave no room for it in the rows' request. That adds no round trip, but one request and one release for each table
and block, whose CPU was not measured. Only the changes that PostgreSQL makes wait take that key.

### Online changes

At first they queued like the others, so one idle block behind `CREATE INDEX CONCURRENTLY` stopped every writer at this level.

| Option | Verdict |
|---|---|
| Take no lock | Each of the change's two commits aborts the open blocks |
| Repeat a `no_wait` request | Overlapping blocks never leave the lock free |
| Let writers survive a compatible new definition | PostgreSQL's behaviour, but certification compares one version for each descriptor. Not built |
| Wait for the current holders with probes, then queue for a bounded time | Chosen. An idle block delays nobody, and short blocks drain within the bound |

`VALIDATE CONSTRAINT` in a block scans without certifying its reads, as the online form does: every other
writer already obeys the committed constraint. It takes its lock at the commit.

## PostgreSQL's isolation specs

`isolationtester` ran 58 specs of PostgreSQL 15 against both servers, with `READ COMMITTED` as the default. From eleven, unsupported
setup statements were removed first. The others need functions, triggers, partitions or another level. Plans were not compared.

Of 496 permutations at this level that use supported SQL, 316 gave the same output, waits included. The rest:

| Permutations | Specs | Cause |
|---|---|---|
| 148 | `alter-table-1`, `alter-table-2`, `sequence-ddl` | Schema changes and blocks do not wait for each other; one of them can get 40001 instead |
| 12 | `eval-plan-qual`, `insert-conflict-do-update-3`, `lock-committed-update`, `lock-update-delete`, `merge-insert-update` | The whole statement runs again, so it sees newer rows than PostgreSQL's recheck of one row |
| 7 | `deadlock-simple`, `deadlock-soft`, `deadlock-soft-2`, `timeouts` | `ACCESS SHARE` takes no lock |
| 6 | `tuplelock-upgrade-no-deadlock` | A row lock does not pass a waiting one |
| 4 | `merge-update` | Row order without `ORDER BY` |
| 2 | `eval-plan-qual` | `pg_class` cannot be updated |
| 1 | `tuplelock-update` | An autocommit statement that has taken a session's advisory lock is not run again, and gets 40001 |

Those numbers precede the waits of schema changes. With them, 26 permutations of `alter-table-2` differ instead of 37.
All get 40001: `ADD FOREIGN KEY` aborts a block that has only locked rows. Waiting is no remedy, because PostgreSQL does not
wait there either; the block would have to survive the new definition. All 137 permutations of
`alter-table-1` end without an error, but the commit of a validation waits for an open writer.
`sequence-ddl` is unchanged.

The first run found two defects. Such an advisory lock also prevented the retry of a statement in a block, and
a block got 40001 for the change of a table that it had only read.
