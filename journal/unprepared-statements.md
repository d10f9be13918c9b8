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
