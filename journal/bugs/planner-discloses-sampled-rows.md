# The planner ran any role's conditions on sampled rows

- **Found by** independent testing of guards (a model).
- **Symptom.** A role without privileges sent a condition that is slow only for a matching row. It got 57014 instead of 42501 when its guess was right, and so recovered the values of any table's sampled rows.
- **Cause.** `TableSelectivity` tests conditions on real rows during planning, and privileges are checked only at execution.
- **Fix.** `bind_to_sample`, through which every evaluation on sampled rows passes, requires `SELECT` on the table and `USAGE` on its schema from the current role. That covers `PREPARE`, `EXPLAIN` and the choice among cached variants. Checking the statement's privileges earlier would not have been enough: a role that may read only a view would still have reached the rows that the view hides.
- **Cost.** A role that reads a table only through a view gets estimates from per-column statistics alone.
- **Test.** `test_planner_discloses_no_rows_without_privilege`.
