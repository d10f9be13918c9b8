# A volatile input ran once where PostgreSQL runs it for each row

- **Found by** independent testing of shared subqueries (a model), and a comparison of 115 queries with PostgreSQL 15 under 16 combinations of planner settings and statistics.
- **Symptom.** A volatile subquery in `FROM` gave every outer row the same values under an `EXISTS` that PostgreSQL cannot join or hash, and on the preserved side of a left or right join in a correlated subquery.
- **Cause.** Every `EXISTS` and every `JOIN` counted as keeping the rows of its input.
- **Fix.** Those two forms run their input again.
- **Left.** PostgreSQL's plan decides the result under a join, a joined `EXISTS` or a simple `LATERAL` item. `SELECT n FROM ids LEFT JOIN (SELECT nextval('labels') n) s ON true` repeats one value by default, and gives each row its own with `enable_material = off`. `test_plan_decides_how_often_postgres_runs_joined_input` shows that for four forms, and the manual calls them unspecified.
- **Limit.** The rule follows the syntax. No setting made PostgreSQL agree where it knows that the other side of an inner or full join has one row (it runs the input again), or for a sorted input after a comma (it does not). An `EXISTS` with any equality counts as hashed.
- **Test.** `tests/sql_query/test_volatile_subqueries.py`. `tests/regressions/test_volatile_join_inputs.py` keeps expected failures for what differs from PostgreSQL's default plan.
