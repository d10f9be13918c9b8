# Reports

## Problem

A statement that scanned a live table and wrote anything was certified on the whole range. It lost to every
writer, and its rerun then locked the range. A report of 1 s took 12.9 s and stopped all commits for 1.2 s.
One that wrote only a temporary table could stop them for a minute.

## The exception to "everything that a write depended on is certified"

| Transaction | Why its source needs no certification |
|---|---|
| Writes only temporary tables | No other session sees its writes, so it is serial at its snapshot, like a read-only one |
| Only `CREATE TABLE AS` | Nobody has read the new table. A block that also drops the source has two statements, and stays certified |
| A long autocommit statement at `READ COMMITTED` | The level promises a snapshot per statement, and a block has that already |

Certification also made these statements see every acknowledged commit. That must stay: a user stops the
application, copies a table through another node, and drops it. So the exception needs a snapshot that follows a barrier.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| When is a transaction a report? | At the statement. A pipeline can add `DROP TABLE` before its Sync | At the commit, which then removes the reads of rows. A list of effects, and the owners of the written keys, must both agree |
| When does a long statement take its barrier? | After its first loss, which runs it twice. By the planner's estimate, which costs a round trip for each `WHERE time < $1` that finds two rows | After the work of 4,096 rows, by a retry of the statement. Only a statement with `nextval` goes by the estimate, because its retry would leave a gap |
| Does a short statement skip its source too? | Yes. `INSERT ... WHERE NOT EXISTS` would become weaker for no gain, since it can be replayed | No. Its source is collected apart, and is certified unless the statement turns out to be long |

A statement that is long only by its time, or a routine that fills a temporary table, has no early retry. It loses once,
takes no lock for that loss, and commits on the rerun's snapshot.

In a `READ COMMITTED` block, the [speculative run](two-runs.md) validates its source, so a report of 0.9 s took 2.1 s. The same early retry now starts the final run, which
validates nothing. That is limited to a plain `INSERT`, because a final run spends a round trip on each write of a trigger and on each group of updated rows.

## Bind of a writing function

Bind opens the execution, and that frame was confirmed as a write without effect: one round trip for each `SELECT f($1)`.
The opening has its own entry point now, which fixes the view as before and confirms nothing.
