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

## The gaps to PostgreSQL

One client without TLS against one node on tmpfs, and PostgreSQL 15 without `fsync`, alternating. The test build ran on a busy machine, where a round trip took 12 to 70 us
and a wake-up up to 30, by where the threads ran. Each cell is the median of one run, in us; PostgreSQL's figure from that run is in parentheses.

| Request | Before | After | The change |
|---|---|---|---|
| `UPDATE` of one row | 481 (40), 476 (76) | 260 (120), 47 (40) | 1 |
| `INSERT` | 481 (28), 475 (42) | 257 (97), 90 (49), 123 (27) | 1 |
| `COPY` of one row | 487 (202), 695 (277) | 528 (218), 189 (94), 341 (96) | 1 |
| A function that updates | 491 (71), 601 (193) | 298 (126), 136 (36) | 1, 2 |
| `SELECT f(123)`, which reads a row | 131 (41), 161 (40), 120 (39) | 76 (90), 16 (24) | 2 |
| 100 point reads in one query | 2,722 (1,114), 2,130 (1,274) | 3,270 (1,128), 2,854 (1,488) | 3 |
| The same | | 779 (1,167) | 3, 4 |
| A join with a new text | 220 (142), 174 (199) | 181 (147), 133 (132) | 4 |
| `DO` that only reads | 475 (36), 484 (36) | 174 (46), 432 (132), 483 (55) | 1 |

Single reads took half to three quarters of PostgreSQL's time before. So did 10,000 rows of `COPY` or of a result, 1,000 of `VALUES` or `IN`, and a function's loop of 1,000 queries, or less.

1. **The batch interval was the worst gap,** and had been blamed on `COPY`. Every commit of a lone client waited until 0.4 ms after its previous one. Now the interval ends once the previous batch is stable, if that had at most three entries;
   an origin's messages follow the same rule. Between sites a batch outlasts the interval, so nothing changes. A larger batch restores the interval, so a busy node keeps it. What remains is the wake-ups of the protocol, log and apply threads.
   Through a follower of three nodes on tmpfs, those already took over 0.4 ms on that machine, and one client gained nothing: 512 / 554 / 545 us became 598 / 527 / 629. Four went from 933 / 919 / 865 to 712 / 736 / 718.
   The CPU time per write at fixed rates stayed within the noise: 755 / 753 / 742 and 726 / 721 / 756 us at 1,700 a second, and 387 / 374 / 401 and 385 / 414 / 414 at 4,000. Those builds differ in other work too.
2. **The arguments of a lone call become parameters,** if the plan calls a user's routine. Each call had been planned, and its routine's body parsed to find out whether it writes.
   Built-in functions keep their literals, by which some are planned.
3. **Each statement of a longer query uses its template,** after the whole text has been parsed. Alone it gained nothing in this case, whose statements repeat and had cached plans; the profile then showed 60% in protobuf-c.
4. **The parser's tree is copied instead of packed and unpacked.** The linker's `--wrap` redirects the static library's two calls of its encoder. If a later library no longer makes them, the first parse fails an assertion.
   A unit test compares the copy with the decoded tree.

A `DO` block is certified even if it only reads, so it costs a commit. That is unchanged.
