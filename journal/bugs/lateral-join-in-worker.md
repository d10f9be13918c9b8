# A join in a `LATERAL` subquery crashed the node

**Found by.** Independent testing of plain SQL (a model).

**Symptom.** A read-only report with a correlated join under a parallel scan ended the node with SIGSEGV.

**Cause.** A worker may not build a large hash table, since every worker would repeat it, and probes the lookup's direct input instead. A lookup over a derived table has no direct input, so the worker called a null pointer.

**Fix.** A lookup without a direct input always builds.

**Cost.** None measured. Such an input depends on the outer row, so the workers do not build the same table.

**Test.** `tests/cluster/queries/test_lateral_joins.py`.
