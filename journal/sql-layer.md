# The SQL layer: parser, planner and executor

Timings here come from a 32-core machine that other builds and tests kept at a load average of 50 to
110. They rank options; they are not clean figures.

## Problem

At 150,000 transactions per second, a transaction has about 40 us of CPU at its origin, protocol and
storage included. The same engine must run what PostgreSQL applications and catalog queries send,
with read-sets exact enough for certification. Plans are cached until the schema changes, and there
are no column statistics, so a plan made for an empty table must still work on a large one.

## One array of slots

| Option | Outcome |
|---|---|
| Operators pass rows; a correlated subquery receives parameters | Not built. It copies at each operator, and needs a second mechanism for outer references. |
| Vectorized batches | Not built. A batch reads past a `LIMIT`, which widens the read-set, and the main job's statements touch one row. |
| Every column of a statement has a slot in one array; operators write and expressions read slots | Built. |

With slots, correlation, `LATERAL` and index nested loops are one mechanism: the inner side reads
the outer side's slots. A stored result (hash table, subquery value, `WITH` rows) is reused while its
free slots are unchanged. An operator tree is kept per plan and thread, and reset between runs.

`statement_benchmark`, on in-memory storage, including the start and rollback of a transaction:

| Statement | Parse, us | Execute, us |
|---|---|---|
| No table | 12 | 0.10 |
| Read a parcel | 22 | 0.40 |
| Read its 3 events, sorted, `LIMIT 10` | 24 | 1.45 |
| Insert an event | 15 | 0.44 |
| Update a parcel | 17 | 0.61 |
| Both in one statement, with a data-modifying `WITH` | 36 | 1.33 |

With warm caches the executor is a few percent of the budget; [request-cpu.md](request-cpu.md) has the cold case.

The design has one trap: a slot is an identity as well as a location. `SELECT a AS x, a AS y` in a
subquery first shared one slot, and `GROUP BY ROLLUP (x, y)` above it then could not set only `y` to
NULL. Hand-written cases missed this; the random generator found it after about 30,000 statements.

## Joins without statistics

Inner and left joins are nested loops. The right side is an index scan, or a lookup operator that
keeps a hash table across restarts, so a correlated subquery without an index is hashed too.

Whether to probe an index or to hash is decided at run time, as in the ski-rental problem: the
operator probes, counts the storage work, and spends at most that much on building the table. The
total stays within a small factor of the better choice. Building reads rows that nobody asked for, so
it replaces index probes only after about 3,000 of them, and never in a writing statement. The first
threshold I considered, 125 probes, would have put the first 2,000 rows of the table, the busiest
ones, into the read-set of an ordinary batch.

Wrong guesses:

- **Repeating a scan whose estimate is small.** A set-returning function is assumed to give 20 rows,
  so a self-join of a 100,000-row `WITH` query became a plain nested loop and did not finish in 90 s.
  Now a scan is repeated only if outer columns select its index range, and cross products come last.
  The test takes under a second.
- **Costing an adaptive lookup as index probes.** At 10 million rows, the join to a 300-row table then
  hashed the large side: 11.4 s, against 3.4 s for the same join without any index. The estimate is
  now the cheaper of the two ways, and a left join hashes its left side if that is smaller.
- **Falling back to probes when the hash table does not fit.** A 10-million-row self-join by key took
  69 s. If probes ascend and the table is clustered by the join key, the operator now steps through it
  instead, in constant memory: 17 s, one run each.
- **Asking storage for every table's size.** Planning a point read took 126 us on in-memory storage,
  against 4 us for an insert. Sizes are now fetched only for joins and subqueries.

`IN (subquery)` is not turned into a semi-join. It is either a key set that drives an index scan, a
hashed filter, or, for few outer rows, an `EXISTS` probe. This also covers the batched
`DELETE ... WHERE (a, b, c) IN (SELECT ... LIMIT n)`.

## Scans that reject most rows

An unindexed `ORDER BY ... LIMIT 10` took 5.4 times PostgreSQL's time, and I expected decoding to be
the cause. The profile gave decoding about 16%; the rest was RocksDB's iterator, spread over dozens of
functions. A filter or bounded sort directly above a table scan now decodes only the columns that it
tests, and the others once a row passes. Decoding fell to about 6% of the profile. Timings
on a machine with a load average of 100 varied by more than that and showed no gain. The statement
now takes 1.2 times the CPU of `count(*)`, and 3.0 times PostgreSQL's.

`AT TIME ZONE` looked its zone up for every row. Caching the last name cut a scan of 2 million rows
from 3.4-4.5 s of CPU to 0.75-0.96 s; part of the former was a longer list of abbreviations added
just before.

## Memory

Three structures spill, and every operator is made of them. The sorter merges runs. The row store
moves further rows to a file in blocks of 16, so that hash tables and window partitions keep random
access. Hash aggregation sends the rows of the groups that did not fit to the sorter. The hash index
is a mapped file; see [query-memory.md](query-memory.md).

## The parser

libpg_query serializes its tree recursively with no stack check, and a left-deep `1+1+...` never
reaches Bison's own depth limit. Running it on a larger stack would still leave the serialization
quadratic in the depth. So the depth is bounded from the tokens first. The scanner returns all tokens
at once, so long text is scanned in chunks and tokens are limited too: 16 MiB of `,1` would otherwise
take gigabytes. The library cannot yield, so text above 64 KiB is parsed on a worker thread.

About 80% of the parse time is protobuf-c packing and unpacking, because a `Node` has over 200
alternatives that it walks for each node; Bison and the scanner take 5%. The tree is now
[intercepted before it is packed](unprepared-statements.md#the-gaps-to-postgresql).

Whether a date or time literal may be folded into a shared plan is decided by parsing it twice, with
different time zones and clocks. That needs no list of special spellings.

A named prepared statement with such a literal gets a private plan, because PostgreSQL reads the
literal once, at preparation.

## Errors in constant expressions

PostgreSQL folds constants and parameters while planning, so `UPDATE ... SET small = $1` fails on an
oversized value even if no row matches. We answered `UPDATE 0`.

| Option | Outcome |
|---|---|
| Raise while binding | Not built. It misses parameters, and `CREATE VIEW` and `PREPARE` would fail. |
| Walk the optimized plan | Not built. The optimizer splits conjunctions, so `$1 <> 0 AND a < 100 / $1` loses its guard. |
| Record the outermost query's clauses while binding; evaluate their constant parts at the start of each execution | Built. The values are cached per execution anyway. |

Subqueries are left out: PostgreSQL drops unused outputs first, and a false error is worse than a
missing one.

## Checking against PostgreSQL

- `tests/unit/sql_query/cases` holds PostgreSQL's recorded answers.
- `test_random_queries.py` generates plan shapes over small integer tables. Seeds 0 to 799, 159,999
  statements, gave no difference.
- Once, about 4,000 statements of PostgreSQL's own regression scripts, and token-level mutations of
  the recorded cases, ran on both servers. They showed that set-returning functions run after
  `DISTINCT ON`, that `FOR UPDATE OF` a join was silently ignored, and that an assignment's subquery
  can run a data-modifying `WITH` query that changes the very row being updated.

With `SELECT a x, a y ... GROUP BY x, ROLLUP (y)`, treating each output column as its own key matched
PostgreSQL. With the aliases exchanged, PostgreSQL set both columns to NULL. That form is now refused.

The oracle was wrong twice more. PostgreSQL 15 applies `WHERE a = 1` to the NULL keys of `ROLLUP (a)` when
it plans `DISTINCT` or `ORDER BY`, and drops or misorders rows; the generator now hides the input
behind `OFFSET 0`. Its index scans of a `timestamp` key against a `timestamptz` miss rows in the hour
that daylight saving skips: `at > x` and `at <= x` counted 289 of 291 rows.
