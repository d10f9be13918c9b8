# A view that repeats a subquery failed on nodes that were not upgraded

- **Found by** a review of the upgrade (a model).
- **Symptom.** An upgraded node accepted the view, and the others answered 42803.
- **Cause.** Each node binds the text, and earlier releases take no two subqueries for equal.
- **Fix.** Below cluster version 3, a view that repeats a subquery under `GROUP BY` or `DISTINCT` gets 55000.
- **Test.** `tests/cluster/upgrades/test_views_during_upgrade.py`.
