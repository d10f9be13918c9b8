# A correlated subquery gave every row the same `nextval`

**Found by.** Independent testing of SQL (a model).

**Symptom.** `LATERAL (SELECT id, nextval('labels'))` and `ORDER BY random() LIMIT 1` in a correlated subquery ran once.

**Cause.** The planner cached any repeated subtree that reads no outer column, volatile or not. Pruning could also remove the only outer reference.

**Fix.** A planning request carries the slots by which its enclosing queries are correlated. A volatile subtree is not cached while one of them varies, and a join's hash table over it is rebuilt when one changes. Pruning keeps the outer references of a volatile join input.

**Wrong guesses and failed attempts.** Never caching a volatile subtree would be wrong too: an uncorrelated input of a join must run once.

**Cost.** Such subtrees run once per outer row, as in PostgreSQL.

**Test.** `tests/regressions/test_generated_values.py`.
