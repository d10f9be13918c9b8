# Stored views with a cast as a grouping key failed after the upgrade

- **Found by** independent testing of queries (a model).
- **Symptom.** Views of earlier releases got 42803: `day < at` under `ROLLUP (day::timestamp, at)`, and a subquery that reads `n::bigint` under `ROLLUP (n::bigint)`. A view with `GROUP BY id, ROLLUP (id::bigint)` was accepted during an upgrade, and got 0A000 on the old nodes.
- **Cause.** Since [grouping sets keep casts](grouping-sets-matched-casts.md), the fallback for ungrouped columns missed the conversions of comparisons, the columns that subqueries read, and the columns that a cast primary key determines.
- **Fix.** The fallback accepts all three. Until cluster version 3, a view whose keys differ only by such a cast gets 55000.
- **Cost.** None. PostgreSQL refuses those three forms, and earlier releases accept them.
- **Second fix.** Of 3,253 generated queries with grouping sets and casts, 118 that an earlier release accepts still failed, and so did their views: a redundant cast in the `ORDER BY` of a `DISTINCT` query or aggregate (42P10), two output columns of one name that differ by a cast (42702), two keys that differ by a round-trip cast (0A000), and `NULLIF` or `CASE` without its key's cast (42803). Where the exact comparison would end in such an error, the binder now compares without those casts. A round-trip cast is a key of its own, as in PostgreSQL. The rules apply to all queries, so that dumps of such views restore.
- **Rejected.** Binding a failed view again by the earlier rule would have restored its wrong subtotal rows.
- **Tests.** `tests/cluster/upgrades/test_views_during_upgrade.py`.
