# Stored definitions

## Problem

Until release 0.3.0, one class resolved names and built the plan in a single pass. Nothing between the
parse tree and the plan could be stored, so views, checks, defaults and index expressions were SQL
text, resolved again at each use. Every rename, added column and dropped column had to rewrite that text.
The records in `bugs/` show the result: [definitions changed their meaning](bugs/definitions-changed-meaning.md),
[aliases shifted](bugs/join-alias-repair-left-wrong-columns.md), and [`NULLIF`'s type](bugs/nullif-result-type.md)
could not be corrected in two attempts, because any change to name resolution changed stored objects.
Grouping keys were matched on executable expressions, from which `COLLATE`, `NULLIF` and some casts were
[already gone](bugs/grouping-sets-matched-casts.md).

## Options

Only the last was built; the others were rejected by reasoning.

| Stored form | Verdict |
|---|---|
| Fully qualified text with explicit casts | Renames still rewrite it, and a new overload still changes it. It remains as the form below cluster version 4 |
| Parse trees | Have names too, and tie the format to libpg_query's version |
| Executable expressions and plans | Cannot be printed, and would freeze the optimizer's rewrites |
| Resolved trees, before any rewrite | Chosen |

## Design

- `analysis` checks everything that depends only on the text and the catalog. `planner` lowers the tree,
  expands views and collects privileges, so a view sees later changes of the views below it.
- A column names its `FROM` item by a number that is unique in the tree, not by a count of query levels.
  A subtree can then be shared or moved without adjusting it.
- A function is stored by name and declared parameter types, and a system column by name. Neither has a
  stable number: release 0.2.0 renumbered 28 of 31 system tables.
- References precede the tree, so `DROP` and `pg_depend` decode no tree.
- `table` lowers its own defaults and checks, since expression lowering is below it. The callback into the
  planner is gone.
- Below version 4, the printer that serves `pg_get_viewdef` also writes the text for older members. The text
  is resolved again and compared with the tree, so a defect in the printer refuses a statement instead of
  storing another meaning.

Comparisons of date types got no operators of their own. The tree keeps both operands unconverted, which is
what grouping and `NULLIF` need, and lowering widens them. An old index over `NULLIF` then matches a new
query without a special case in the optimizer.

The code grew: `planner` and `expression` had 13,400 lines, and the four directories have 17,200. Of those,
2,650 store and print definitions.

## Cost

CPU time of planning in `statement_benchmark`, in µs: the median and the worst of seven alternating runs,
on a 32-core machine at a load average of 50 to 85. Runs of one program differed by up to 60%. The new
program has the other changes of this release too.

| Statement | 0.3.0 | With resolved trees |
|---|---|---|
| No table | 1.5 (1.6) | 1.6 (1.7) |
| Point read | 6.4 (7.3) | 7.8 (8.1) |
| Sorted range | 9.0 (10.4) | 9.9 (10.3) |
| `INSERT` | 7.1 (7.7) | 6.8 (7.0) |
| `UPDATE` | 12.6 (12.9) | 12.0 (12.2) |
| `INSERT` in `WITH`, and `UPDATE` | 186 (202) | 173 (187) |

A read costs about 1 µs more to plan. Prepared statements, such as those of `evening-sort`, do not pay it.

## Checks

PostgreSQL's regression suite, run statement by statement beside PostgreSQL 15, matched in 29,382 of 40,994
statements, against 29,234 on 0.3.0; different results fell from 250 to 180. One statement had regressed, a
view with `FETCH FIRST NULL ROWS WITH TIES`, and is fixed.

3,200 random views kept their rows through renames, as trees and as printed text, and so did 1,600 through
both releases of a mixed cluster and the conversion (`test_random_views.py`, with more seeds).

## Wrong guesses

- Handwritten samples of every form were thought to cover the text for older members. The first random
  views were refused: `(subquery, a) IN (...)` shares one subtree, whose text declares the same `FROM`
  items once per copy. The comparison now numbers them per occurrence.
- An error for every definition that an earlier release may have damaged is not possible. A `CHECK` that 0.1.0
  retyped is [stored like a correct one](bugs/ambiguous-definitions-of-earlier-releases.md),
  so it would refuse ordinary checks.

## Differences that stay

PostgreSQL's subtotal rows after [inlining a function](bugs/grouping-sets-matched-casts.md) contradict its
manual, and [how often it runs a volatile join input](bugs/volatile-input-of-exists-ran-once.md) changes with
`ANALYZE`. The manual lists both.

## One list of sites

Four places listed the fields that hold definitions: the dependency graph, the search for a column's users, the adaptation to a
changed row type, and `pg_depend`. Policies, row filters and partition keys were added to some of them, so `DROP COLUMN` would
have passed a policy. `definition_site.cc` now has the only list, for relations, routines and domains. The consumers that treat
kinds differently use a `switch` without a default, so a new kind does not compile until it has a form, a drop rule, a rule for
changes of types, and an address in `pg_depend`.

A new field that nobody adds to that list is not detected. A check through `serialize` would find a new structure with a
definition, but not a second field in a known one, and C++20 cannot list the fields of a structure. It was not built.

The test of the list found that a trigger's condition recorded the columns of `NEW` but not those of `OLD`. The stored lists of
earlier releases have that gap, so the graph reads a condition's tree.
