# READ COMMITTED

[write-locks.md](write-locks.md) covers the locks and has the measurements.

## Problem

The level was snapshot isolation. pgbench with eight clients failed 35 to 55% of its transactions,
where PostgreSQL fails none, and programs written for this level do not retry.

## Options

| Option | Verdict |
|---|---|
| Replay every block at its commit | Not enough: `RETURNING n`, and any `SELECT` of the row, still give 40001. It remains as `quorate.replay_transactions` |
| Lock each row before writing it | Not built: one round trip per row |
| Evaluate only the changed row again, as PostgreSQL does | Not built: it needs a second mode in every operator, and cannot find a row that a lagging node has missed |
| Run the statement, lock its keys with one request, and run it again if its reads were stale | Chosen |

The grant is a barrier. The first run validates all its reads, because its snapshot may lag. Later
runs validate only what they lock, so a scan of a busy table ends after one retry.

## What keeps one snapshot

Only a statement whose writes were locked may forget its reads. Everything else switches the
transaction to snapshot isolation first: implicit transactions, replayed blocks, schema changes and any
write of a key that is no row. The optimistic paths thus needed no change.

Schema changes must switch. `ADD COLUMN; UPDATE; DROP COLUMN` is safe in PostgreSQL because the first
statement locks the table. Here it takes no lock, and a row inserted after the `UPDATE` would lose its value.

The plan was not to record plain reads at all. Two cases need them:

- A migration reads rows and only then changes the table.
- A block locks a parent with `FOR UPDATE`, counts its children and adds one. If the lock is lost in
  a failover, another holder can add a child and leave the parent unchanged. Validating only the locked
  row would let both commit.

`EarlierReads` therefore keeps them with their snapshots, at most four. With a single one, a migration
that waits for an advisory lock and then reads the previous holder's rows would conflict with them.

Two invariants were later found broken, and each now has one place. A read under a lock is validated unless its snapshot
follows the grant (`validate_locked_reads`, [the bug](bugs/stale-reads-under-locks.md)). After a lock has been absent, every read is validated and no
earlier view is read again (`revalidate_reads`, [the bug](bugs/reads-trusted-after-lost-lock.md)).

## What failed

- A block that had only read a table was marked to abort at its first write if that table's definition
  changed. PostgreSQL's isolation test `alter-table-1` showed the false 40001. A write repeats every
  look-up that it depends on, so those of finished queries are now forgotten.
- A retry after 42P01 forgot the statement's catalog keys but not its name keys, which have another prefix. On a
  lagging node, the new table then gave 40001.

## Stored defaults

A role's `read committed` from an earlier release must keep its meaning. A background conversion would
leave a window, and would have to run again after each restore. Instead, a role with the new default
carries a tagged field, and decoding a role without it gives `repeatable read`.
