# A view with an aggregate or window function only in ORDER BY accepted writes

- **Found by** a review of writes to views (a model), and a comparison with PostgreSQL 15.
- **Symptom.** `DELETE` from a view of `SELECT 1 FROM t ORDER BY count(*)`, which has one row, was run on the rows of `t`. So were writes to views that sort by a window function or a set-returning function, or have an aggregate in an unused `WINDOW` clause. PostgreSQL gives 55000.
- **Cause.** A write bound only the view's select list and `WHERE`, and looked for such calls there.
- **Fix.** A separate binder binds the select list, `ORDER BY` and `WINDOW` for that check. Its plan is discarded, so a write neither evaluates a sort key nor needs its privileges. `information_schema` uses the same check.
- **Cost.** Planning a write binds these clauses once more for each view.
- **Test.** `tests/cluster/schema/test_view_updatability.py`.
