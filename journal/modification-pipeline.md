# The modification pipeline

## Problem

Five callers drove `RowWriter`: statements, `COPY`, referential actions, `CREATE TABLE AS` and rewrites.
Generated columns were computed by the plan in one, and by `ColumnDefaults` in three. Events reached their
queue in three ways, and two callers never ran it. A rewrite avoided foreign keys by erasing them from a copy
of the descriptor. A trigger or a policy would have needed five implementations.

## Design

A `WritePlan` is built for one table and one `ModificationCause`, which decides the stages once, at plan time.
`ModificationPipeline` runs them for each row, and `RowWriter` is only the storage stage. All pipelines of a
statement, those of its actions too, share one `StatementModifications`.

| Later feature | Its position |
|---|---|
| `BEFORE` triggers, then partition routing | The start of `prepare_row` |
| Row security's `WITH CHECK` | `prepare_row`, after the generated columns |
| `AFTER` triggers, change capture | `record_change`, which has the old and the new row |
| Statement triggers | `finish_statement` |

A chain of virtual stages was considered and not built: the order is fixed by PostgreSQL, and an unused
stage should cost one branch. Defaults stay with the callers, because only they know which columns were omitted.

## The event queue

A self-referencing `UPDATE` that assigns its key queues one check for each row, and got 53200. The first idea
was to queue nothing, and let the action find out whether the statement had changed the child before the
parent. That cannot tell a moved row from a new one, and a `DELETE` of millions of parents has the same problem. So events
are encoded, and all but two chunks of 256 KiB go to a temporary file. That also removed the rule which dropped
redundant checks after the first 1,024, and then reported another message.

## Cost

Nanoseconds of the node's processor time per row, for 200,000 rows in a block. Each figure is the best of
three statements; three alternating processes, on a machine with a load average of 30 to 50.

| Statement | Release 0.3.0 | Pipeline |
|---|---|---|
| `INSERT` | 458, 483, 608 | 469, 555, 404 |
| `COPY` | 393, 609, 734 | 357, 392, 430 |
| `INSERT` with a generated column | 361, 510, 343 | 347, 385, 349 |
| `UPDATE` | 379, 514, 336 | 339, 386, 387 |
| `INSERT` of children | 2,490, 2,542, 1,968 | 1,754, 1,932, 1,836 |
| `DELETE` with a cascade | 4,708, 3,061, 3,163 | 3,891, 3,119, 2,820 |

No difference exceeds the noise.

## Statement triggers of cascades

The first version had one set of transition tables per table and event, and fired `AFTER STATEMENT` triggers
after the last event. A row trigger therefore saw a table that grew between its calls, which PostgreSQL never shows.
Statement triggers are now events of the same queue, and a trigger that receives a table closes it. Closed
operations are freed after their last event, so a chain of any length keeps about two. Rather than copy the one known case,
the test compares all 127 subsets of seven triggers, for eight statements, with PostgreSQL.
