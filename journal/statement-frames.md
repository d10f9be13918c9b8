# Statement frames

## Problem

A transaction had one mutable snapshot, and its cursors followed it. Three patches tried to keep a
cursor's rows beside a lock, and parts of them were undone. Eighteen mechanisms repeated work, moved the
snapshot or validated it, and six calls restricted repetition; each feature had to pick the right ones.
A statement inside another would have overwritten the outer one's undo position.

## Cursors

Three promises conflict: a cursor keeps its rows, a changed row can be locked without 40001, and a
transaction sees one snapshot.

| Option | Verdict |
|---|---|
| Cursors follow the snapshot, unless their tables are small and unchanged | The old design: wrong rows |
| A cursor keeps an old snapshot while the transaction moves on | Built once and removed: a read-only block sees two states. It is right only at `READ COMMITTED` |
| Above that level, a view pins the snapshot | Chosen, as in PostgreSQL |

The expected cost was that a pooled retry with a cursor starves, because it is recognized only after
its cursor has pinned the snapshot. Instead, a conflict history now names the table of the cursor that
wasted its lock, and the next block with such a cursor locks before it takes the view.

Giving every statement a view does not work either. DDL locks a table and must then scan a later
snapshot, and an online index build commits inside its statement. A retry would repeat rewrites. So a
utility frame has no view, and one rule remains: no refresh while a view exists.

## Repetition

| Before | Now |
|---|---|
| The executor's restart loop, the session's retry after a schema error, the advance inside a read | One loop around the outermost frame |
| `forbid_rerun`, `disable_replay`, two `forbid_restart`s, `retain_command`, `record_retained_statement` | Effects, and a policy that lists the permitted ones |
| Four `confirm_*reads` | `validate_reads(scope)` |
| `try_advance_snapshot` with two flags and a comparison of cursors' tables | `refresh_snapshot()` |
| An invented conflict before `setval` | A `RetryRequest`, which is no error and so reaches no handler |

Two repetitions stay outside the loop. Planning before a transaction's first query uses a temporary
snapshot, and has nothing to undo. A schema change that turns out not to be alone in its pipeline runs
again on a new attempt.

A 40001 used to invalidate the whole attempt. That was never needed for safety, since the commit
certifies whatever stays in the read-set. A savepoint now recovers, and the failed statement's reads are
forgotten if the policy would have let it run again.

## Cost

Instructions for Bind, Execute and Sync of a prepared statement: `statement_benchmark
--benchmark_filter=session/` under callgrind, 20,000 iterations, in memory. Each row adds to the one
above. Other changes to the SQL layer landed in between, and account for up to about 500 in a column.

| | `SELECT $1` | Read a row | Read events | Insert | Update |
|---|---|---|---|---|---|
| Before | 9,016 | 15,422 | 30,569 | 27,970 | 28,890 |
| Frames | 9,813 | 16,931 | 31,923 | 28,469 | 29,448 |
| No frame for the Bind of a current plan | 9,384 | 16,517 | 31,582 | 28,055 | 29,034 |
| A substring search before decoding the read-set; no empty vectors freed | 9,264 | 15,829 | 30,948 | 27,464 | 28,337 |
| Inlined read encoding | 9,256 | 15,759 | 30,894 | 27,363 | 28,226 |
| (The other changes) | 9,400 | 15,944 | 31,407 | 27,412 | 28,349 |
| No catalog look-up at an unchanged version | 9,190 | 15,655 | 31,120 | 27,168 | 28,127 |
| A one-word filter instead of the substring search | 9,204 | 15,526 | 30,930 | 26,980 | 28,001 |
| No reset of a closed portal | 9,120 | 15,456 | 30,613 | 26,906 | 27,939 |

A frame with its subtransaction costs about 420 instructions, and a query needs two, one at Bind. The
substring search disappointed because catalog keys consist mostly of zero bytes.
