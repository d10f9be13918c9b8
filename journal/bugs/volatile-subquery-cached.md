# A correlated subquery gave every row the same `nextval`

**Found by.** Independent testing of SQL (a model).

**Symptom.** `LATERAL (SELECT id, nextval('labels'))` and `ORDER BY random() LIMIT 1` in a correlated subquery ran once.

**Cause.** The planner cached any repeated subtree that reads no outer column, volatile or not. Pruning could also remove the only outer reference.

**Fix.** A planning request carries the slots by which its enclosing queries are correlated. A volatile subtree is not cached while one of them varies, and a join's hash table over it is rebuilt when one changes. Pruning keeps the outer references of a volatile join input.

**Wrong guesses and failed attempts.** The first fix took an outer join's conditions for correlation, and reran uncorrelated subqueries beneath correlated ones. Independent testing of that change (a model) showed 300 generated keys instead of 3 under `LEFT JOIN`, and random samples of the wrong size under `EXISTS`. Now a filter adds no correlation, and an uncorrelated subquery in `FROM` without `LATERAL` runs once (`test_volatile_join_inputs.py`). That rule was too wide: further testing (a model) showed one random code stored in every row. It also showed a function in `FROM` running again, which PostgreSQL calls once. A subquery in `FROM`, outside a `JOIN`, now runs again with a query that PostgreSQL executes per outer row, and an uncorrelated function never does (`tests/cluster/queries/test_volatile_subqueries.py`, which compares with PostgreSQL).

**Cost.** Such subtrees run once per outer row, as in PostgreSQL.

**Test.** `tests/cluster/queries/test_generated_values.py`.

**Later.** [Further forms](volatile-input-of-exists-ran-once.md) were compared with PostgreSQL under several plans.
