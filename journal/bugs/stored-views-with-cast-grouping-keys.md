# Stored views with a cast as a grouping key failed after the upgrade

- **Found by** independent testing of queries (a model).
- **Symptom.** Views of earlier releases got 42803: `day < at` under `ROLLUP (day::timestamp, at)`, and a subquery that reads `n::bigint` under `ROLLUP (n::bigint)`. A view with `GROUP BY id, ROLLUP (id::bigint)` was accepted during an upgrade, and got 0A000 on the old nodes.
- **Cause.** Since [grouping sets keep casts](grouping-sets-matched-casts.md), the fallback for ungrouped columns missed the conversions of comparisons, the columns that subqueries read, and the columns that a cast primary key determines.
- **Fix.** The fallback accepts all three. Until cluster version 3, a view whose keys differ only by such a cast gets 55000.
- **Cost.** None. PostgreSQL refuses those three forms, and earlier releases accept them.
- **Tests.** `tests/regressions/test_views_during_upgrade.py`.
