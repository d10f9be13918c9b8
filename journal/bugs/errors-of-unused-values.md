# Values that no row used raised errors

- **Found by** independent testing of answers (a model).
- **Symptom:** `CASE WHEN quantity <> 0 THEN unit_price END` got 22012 over a view that divides by `quantity`. So did a join that removes those rows, and `first_value(6 / quantity)` for a later row.
- **Cause:** a subquery in `FROM` computed its columns for all its rows, and a window its arguments for all rows that it buffered.
- **Fix:** a select list, an aggregate, a grouping key and the assignments of `UPDATE` compute the column of a simple subquery, view or `WITH` query with one reference where they use it. Below an outer join, the row's presence guards that. `lag`, `lead` and the `*_value` functions buffer the inputs of their arguments.
- **Rejected:** doing so in `WHERE` and `ON` too. The optimizer could then move such a condition before the view's own joins, which would raise new errors.
- **Cost:** as in PostgreSQL, a column that is used twice is computed twice. Sorts, joins and windows hold its inputs instead of its value. `OFFSET 0` prevents both, and `MemoryTest` now needs it to fill the memory.
- **Still open:** those conditions and correlated subqueries, which read the column's slot. So does a `WITH` query whose references cannot be counted before they are lowered: in a modification, or in the subquery of an expression.
- **Tests:** `test_unused_value_of_view_raises_no_error`, `test_unused_argument_of_window_function_does_not_fail`.
