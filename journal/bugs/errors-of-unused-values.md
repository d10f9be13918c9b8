# Values that no row used raised errors

- **Found by** independent testing of answers (a model).
- **Symptom:** `CASE WHEN quantity <> 0 THEN unit_price END` got 22012 over a view that divides by `quantity`. So did a join that removes those rows, and `first_value(6 / quantity)` for a later row.
- **Cause:** a subquery in `FROM` computed its columns for all its rows, and a window its arguments for all rows that it buffered.
- **Fix:** a select list, an aggregate, a grouping key and the assignments of `UPDATE` compute the column of a simple subquery, view or `WITH` query with one reference where they use it. Below an outer join, the row's presence guards that. `lag`, `lead` and the `*_value` functions buffer the inputs of their arguments.
- **Rejected:** doing so in `WHERE` and `ON` too. The optimizer could then move such a condition before the view's own joins, which would raise new errors.
- **Cost:** as in PostgreSQL, a column that is used twice is computed twice. Sorts, joins and windows hold its inputs instead of its value. `OFFSET 0` prevents both, and `MemoryTest` now needs it to fill the memory.
- **Second fix:** so do `RETURNING`, the actions of `MERGE`, a subquery in any of these, and a condition where `CASE` or `COALESCE` may skip the column. That condition also reads a marker of the view's rows, so it stays where the optimizer put it before. A `WITH` query is merged in a modification and in an expression's subquery too, and is lowered again if its reference is.
- **What remains** is the order of conditions, which PostgreSQL's manual leaves open in "Expression Evaluation Rules", with `CASE` as the remedy. A `WITH` query with several references is computed once, even if it is `NOT MATERIALIZED`.
- **Regression of the second fix,** found by independent testing of it (a model): the marker hid the table's expression index from a `COALESCE` or `CASE`. The optimizer now removes it when it moves the condition into the view (`test_view_expression_indexes.py`). A marker for each column also halved the number of computed columns that a statement can have (54001), so a view's columns share one.
- **Cost of the second fix:** a subquery or a modification repeats a stable function in a view's column for each of its rows, as PostgreSQL does. Some plans changed too. Of about 60,000 generated statements with divisions that PostgreSQL answers, 8 newly raise 22012, beside about 620 that did before. In the three whose plans were compared, conditions or joins run in another order. In a statement of another run, a left join is no longer reduced to an inner join.
- **Those errors are unspecified.** A further run of 16,400 statements, against a build without the substitution in subqueries and conditions, gave two more. Both plans join in another order. In one, `6 / t.a` is the condition of a join with an empty view, and the new plan computes it before it finds the view empty. No `CASE` guards it, and "Expression Evaluation Rules" permits either order. PostgreSQL 15 itself raises 22012 for the reduced form, `t JOIN LATERAL (SELECT x.b FROM (SELECT 6 / t.a AS b) d JOIN empty x ON d.b = x.b) s ON t.a = s.b`, which Quorate answers. Nothing was changed.
- **Tests:** `test_unused_value_of_view_raises_no_error`, `test_unused_argument_of_window_function_does_not_fail`.
