# Stored views with a cast as a grouping key failed after the upgrade

- **Found by** independent testing of queries (a model).
- **Symptom.** Views of earlier releases got 42803: `day < at` under `ROLLUP (day::timestamp, at)`, and a subquery that reads `n::bigint` under `ROLLUP (n::bigint)`. A view with `GROUP BY id, ROLLUP (id::bigint)` was accepted during an upgrade, and got 0A000 on the old nodes.
- **Cause.** Since [grouping sets keep casts](grouping-sets-matched-casts.md), the fallback for ungrouped columns missed the conversions of comparisons, the columns that subqueries read, and the columns that a cast primary key determines.
- **Fix.** The fallback accepts all three. Until cluster version 3, a view whose keys differ only by such a cast gets 55000.
- **Cost.** None. PostgreSQL refuses those three forms, and earlier releases accept them.
- **Still open.** Of 5,406 generated queries with `ROLLUP` and casts, release 0.2.0 accepts 141 that now fail, and so would its views: a redundant cast in the `ORDER BY` of a `DISTINCT` query (42P10), an `ORDER BY` name of two columns that differ by a cast (42702), two keys that differ by a round-trip cast (0A000), and `NULLIF` without its key's cast (42803). Undoing the change would restore wrong answers, which is worse. Create such a view again without the cast (`test_view_of_second_release_with_redundant_cast_stays_readable`, an expected failure).
- **Tests.** `tests/regressions/test_views_during_upgrade.py`.
