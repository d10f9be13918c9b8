# Finding wrong answers under concurrency

## Problem

The comparison with PostgreSQL runs one statement at a time, and the history checkers know only their own
workloads. Between them lay every wrong answer that needs both ordinary SQL and concurrency: a write on a
lagging node, a rerun, a block that spans another's DDL. All of those had been found one by one.

## Options

These were chosen by reasoning. Only the last section was measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The oracle | A second Quorate node that runs one request at a time | PostgreSQL locks where we abort and numbers sequences differently, so most differences would have been permitted ones. The price: a bug that needs no concurrency is in both and passes |
| How a node lags | 50 ms of emulated round trip to one site, 1 ms between the others | Pausing the process needs no root, but the applier races the statement when it resumes. A switch in the server would be test code in the product |
| Making two statements interact | Topics: a few templates over the same objects, and a key that usually repeats | Statements drawn from the whole grammar almost never meet |
| State between cases | Twelve steps share one schema | A reset is thirty statements, and a later step profits from the odd state that earlier ones leave |
| Sequence gaps | Restarts are multiples of a million, results show only the millions, and uses of `currval` are joined to their draws | Comparing values fails on every permitted gap; ignoring them misses a value from before a restart |
| The weaker levels | Only writes by key are interleaved there | Plain reads and phantoms may differ from every serial order at those levels. The lagging comparison still runs range writes at all levels, because its change commits first |

## What they found

On 951e4d8, 36 s of seeds gave 18 differences: `setval` applied two or three times, a false 0A000, 22P02 and
42P01, `FOR UPDATE` that missed an acknowledged row, writes through a replaced view, and writes after a revocation.

With only the rows' certification fixed, 15 differences remained in about 1,600 cases, all from the catalog or the
result's description. Three of them had not been known: an enum label read through a cast, `to_regclass`, and a new
table that shadows another on the search path. Certifying every catalog look-up fixed them without naming any.

Once everything passed, I added three topics and a separate round trip for Parse, as most drivers send it. The topics
found nothing. The round trip found two more: a false 42703 at Parse inside a block, and 0A000 at Execute after a
Parse on a stale catalog. So the protocol's shape mattered more than the statement's.

The first fix of that 0A000 let a statement's types stay open until its first Bind. The next 3,000 cases passed, and I took
it for complete. Ten thousand fresh ones had it four more times: the Bind of a discarded attempt had fixed the types, and the
restart did not undo that.

One case is left. A driver that prepares and describes a write with `RETURNING *` on a lagging node can get 0A000
when it executes it, as after concurrent DDL in PostgreSQL. Confirming the description would add a round trip to
every such write of the drivers that prepare each statement.

Two things were weaker than I expected. Three quarters of the lagging steps meet no conflict, since many changes
fail or touch another key. And the interleavings found one difference in 288 on the old code, against 17 in about 360
steps for the other two comparisons: a serial order can explain a write through a view that another block dropped.

## Retries and parameters

Independent testing found three kinds of wrong answer that these comparisons could not generate. No block was
ever retried beside a new rival, the weaker levels had only writes by key, and no statement had a parameter.

Now two sessions retry five blocks each. Every block writes and uses only certified reads, so the order of the
commits is the only serial order to try, and it holds at every level. `SKIP LOCKED` may return nothing, but no
outdated row. The lagging node also gets parameters, through unnamed statements and a driver's cache.

On 5d5bebd, the migrations differed in 4 of 18 seeds, the locking searches in 3, the queue in 8, and the
parameters in all 6. Release 0.3.0 passed five times as many seeds.

## Pairs of features

Partitioning, row security, materialized views, exclusion constraints, user aggregates, GIN indexes, collations, temporary tables and
notifications each had scripts of their own, but had met neither concurrency nor each other.

One more topic per feature would have added about 30 s to the suite each, and still have kept them apart. Instead a case applies two
features to the common schema, in a second database, and borrows five statements of a topic. All six tests take about a minute.

| Comparison | Cases beyond those of the suite | Found |
|---|---|---|
| Lagging node and reruns | 1,500 steps, then 2,330 after the fix | `REFRESH MATERIALIZED VIEW` missed an acknowledged commit, 3 times |
| Interleaving | 864 | Nothing. Refreshes are left out, because their reads are not certified by design |
| Forced retries | 1,080 | Nothing |
| Dump; backup and archive | 96 databases each | Nothing |
| PostgreSQL, one statement at a time | 756 scripts of 40 statements | `ATTACH PARTITION` accepted a column of another collation |

A refresh skips the certification of its reads, or a busy source would abort it forever. On a lagging node it therefore stored rows that
lacked a commit which the client had seen, and they stayed until the next refresh. It now runs again after a barrier, as a search that
found nothing does, and certifies its reads only if a cursor pins the snapshot. That costs one round trip.

Other seeds of the comparison with PostgreSQL still differ in two ways. A statement of a non-owner that PostgreSQL answers with a
warning, such as `GRANT`, is an error here. And after `DETACH` and `ATTACH`, PostgreSQL 15.18 can leave an updated row in a subpartition
of the default partition although another partition has its key; its own answer is the wrong one there.

Random pairs found less than I expected, because a template only does what its author thought of. About 700 handwritten statements
that crossed two features on purpose, run beside PostgreSQL, found more in less time:

- A referential action fired the statement triggers of the partition instead of the partitioned table.
- The collation of a call did not reach a user aggregate's functions or a procedure, and did reach the parameters of `EXECUTE ... USING`.
- `json_to_record` ignored `COLLATE` in its column list, and a view's text lost it from every such list.
