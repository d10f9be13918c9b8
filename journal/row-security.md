# Row security makes a plan specific to its role

Plans were shared by all roles. Keeping that would need `bypasses OR (applies AND condition)` for each policy, and no
index serves such a disjunction. So a plan that touches a table with row security records its role, and is replaced
when another role needs it. Other plans are unchanged.

A policy is stored as the query `SELECT FROM table WHERE condition`, which reuses the storage, dependencies and
printing of views. An empty projection above the policies' filter lets only leakproof conditions pass.

**Wrong guess.** Column pruning runs before the optimizer too, and removed that projection as unused. A division by
a hidden row's zero then raised an error; the comparison with PostgreSQL found it.

## Other ways to a hidden value

A user found two: an upsert's `WHERE` ran before the policy, and `quorate.conflicting_keys` tested only `SELECT`. A review
of everything that formats or counts stored values found these too.

| Way | Fix | Rejected |
|---|---|---|
| `secret < 'm' OR 1 / (SELECT 0) = 1` counted as leakproof, because the failing operand reads no column. A hidden row decides whether it runs | Such operands are computed into slots before the scan, so they still bound an index range | Forcing their first evaluation relies on a cache that a change of settings clears. Removing conditions from the finished plan could remove a policy's |
| A comparison of rows, or under an indeterminate collation, fails only when it is evaluated | Neither is leakproof | Checking the fields' types when planning: a `record` has none until it is computed |
| A write through a view ran the subqueries of the table's policies as the caller, because the view was no longer open | The reading role is a variable of its own, which a view, an inlined function and a policy each set | Keeping the view open: the statement's own expressions must read as the caller |
| Row estimates reveal the sample's quantiles to a binary search | A scan under a policy ignores frequent values and quantiles. This can cost a good plan on skewed columns; that was not measured | Hiding the estimates leaves the plan's shape as an oracle, and breaks tools that read them |
| `EXPLAIN ANALYZE` counts the rows that an index range matched | Only the root has counts | Hiding the scan's alone: the loops of a policy's subquery count the same rows |
| `idx_tup_read` and similar counters do the same | Zero for a role to which any policy applies | Not counting such scans leaves an operator of a multi-tenant database with no counters |

Timing and conflicts remain, as in PostgreSQL.

## The schema of a policy's table

Each execution checked `USAGE` on the schemas of all its tables, so a policy could not read a list of members in a private schema.
A policy's tables are now exempt, as in PostgreSQL. So are those of a [new view](bugs/view-needed-schema-usage.md), but not of an older one: in release 0.5.0, revoking that privilege from the owner closes
a view, and an upgrade must not reopen it.
