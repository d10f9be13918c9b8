# A volatile input ran once where PostgreSQL runs it for each row

- **Found by** independent testing of shared subqueries (a model), and a comparison of 115 queries with PostgreSQL 15 under 16 combinations of planner settings and statistics.
- **Symptom.** A volatile subquery in `FROM` gave every outer row the same values under an `EXISTS` that PostgreSQL cannot join or hash, and on the preserved side of a left or right join in a correlated subquery.
- **Cause.** Every `EXISTS` and every `JOIN` counted as keeping the rows of its input.
- **Fix.** Those two forms run their input again.
- **Left.** PostgreSQL's plan decides the result under a join, a joined `EXISTS` or a simple `LATERAL` item. `SELECT n FROM ids LEFT JOIN (SELECT nextval('labels') n) s ON true` repeats one value by default, and gives each row its own with `enable_material = off`. `test_plan_decides_how_often_postgres_runs_joined_input` shows that for five forms, and the manual calls them unspecified.
- **Later fix.** PostgreSQL removes an inner join with a simple subquery that has no `FROM`, so no plan keeps the other input. That input now runs again too.
- **Limit.** PostgreSQL's manual promises a single evaluation only for `WITH` (section 7.8), and leaves the order of evaluation undefined (4.2.14). Its count follows from whether the planner's row estimates favour a Materialize node. Under 192 combinations of cost settings, statistics and indexes on PostgreSQL 15:
  - A simple `LATERAL` item ran once by default, as in Quorate, and for each row with zero processor costs. An expected failure had demanded the latter; its test now compares with PostgreSQL's default plan.
  - `VALUES` after a comma in a correlated subquery ran once for each joined row, or once in all after `ANALYZE`. Quorate runs it once for each outer row, which PostgreSQL did for a sorted subquery in its place.
  - An input that is joined to an estimated single row ran for each outer row, where Quorate runs it once.
  - No rule on the syntax matches both of the last two, and Quorate's planner has other estimates. An `EXISTS` with any equality counts as hashed.
- **Test.** `tests/cluster/queries/test_volatile_subqueries.py`. Expected failures had demanded the count of PostgreSQL's default plan for the last two forms. They were removed as unspecified. PostgreSQL itself fails the first under another plan. No setting that was tried changes its result for the second, but one does as soon as the join condition reads the input.
