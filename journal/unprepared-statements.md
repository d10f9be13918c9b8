# Unprepared statements

## Problem

psycopg2, many ORMs and pgbench's default mode send literals in simple queries, so a cache keyed by
text never hits. libpg_query returns its tree as protobuf, which makes parsing cost more than running
a point query.

## Options

- **`pg_query_normalize`** parses the text, so it saves only the planning. Not built.
- **Replace every literal lexically.** Wrong: `ORDER BY 1`, `varchar(10)`, `interval '1' day` and
  `-32768::int2` all change meaning.
- **Scan lexically, and verify once against the parse tree.** Chosen. A small scanner reduces a text
  to its shape and literals. For a new shape, the real tree says which literals are mere values:
  those in `VALUES` and `SET`, and operands opposite a column. They become parameters. The others
  must match exactly. Any doubt or error falls back to parsing the client's own text.

Tables with partial or expression indexes are excluded, because the planner matches their constants.

## Measurements

Node CPU per transaction in microseconds, pgbench with 64 clients on one node, three alternating
runs, sorted. A comment in the text disables the scanner. The machine had a load above 80, so only
the lowest figures are close to the real cost.

| Statement | Prepared | Simple, shared plan | Simple, parsed |
|---|---|---|---|
| Point `SELECT` | 15, 16, 25 | 17, 29, 44 | 30, 53, 89 |
| Point `UPDATE` | 50, 85, 97 | 52, 89, 91 | 93, 167, 184 |

## What the oracle found

Running each shape with many literals against PostgreSQL showed that a number under a cast must stay
a literal: PostgreSQL reports its overflow even when no row reaches the expression.

## When no template applies

The scanner does not cover comments, several statements in one message, literals in a Parse message, views, or tables with a partial index, and applications send all of these. Callgrind showed that such a point query took 8 to 12 times the instructions of one with a template. PostgreSQL's grammar was 12,000 of them and planning 43,000. The other 215,000 were protobuf-c: it tests each of a `Node`'s more than 200 alternatives to size it, again to pack it, and again to unpack it.

Extending the scanner would have fixed one case at a time. Instead the parser now takes the tree before libpg_query serializes it, and copies it by its descriptors. The library has no call for that, so the linker's `--wrap` intercepts its call of `pg_query__parse_result__get_packed_size`. If another version of the library stops making that call, an assertion fails at the first statement. The library's JSON output was not tried, because it would need a second decoder.

Thousands of instructions of the SQL thread per request, over TLS. The second column includes 5 to 6 from the [smaller changes](request-cpu.md#a-second-pass), and 18 for the four requests of the last row.

| Request | Before | After |
|---|---|---|
| Point `SELECT` with a template | 40 | 33 |
| The same with a comment | 324 | 109 |
| The same on a table with a partial index | 462 | 133 |
| `BEGIN`, two updates and `COMMIT` in one message | 716 | 286 |
| `BEGIN`, `SAVEPOINT` with a new name, `RELEASE`, `COMMIT` | 147 | 95 |

Before the change, pgbench's TPC-B took 251 in simple mode, 250 in extended mode and 234 prepared, and sysbench's read-write transaction 2,060 without prepared statements and 2,030 with them. So those tools already hit the templates. Their only concentrated cost was the bytewise escaping of text sort keys, 7% of sysbench, which is now two calls of `memchr`.
