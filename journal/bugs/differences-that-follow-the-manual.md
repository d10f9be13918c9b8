# Results that differ from PostgreSQL 15 but follow its manual

**Found by** PostgreSQL's regression suite, differential testing, and independent testing of recorded leads (a model).

A difference may stay only if PostgreSQL's manual does not specify PostgreSQL's result. Each of these comes from its planner or executor.

| Query | Quorate | PostgreSQL 15 | Its manual |
|---|---|---|---|
| An uncorrelated volatile function beside a correlated one in `ROWS FROM` | Runs for each outer row | Runs once | "`LATERAL` Subqueries" has the whole item evaluated for each outer row |
| `round(x)` under `GROUP BY x, ROLLUP (round(x, 0))` | A value in subtotal rows | NULL, since it inlines `round(x)` first | "`GROUPING SETS`, `CUBE`, and `ROLLUP`" nulls references to grouping expressions. `round(x)` is not one, and `x` is in every set |
| `SELECT nextval('s'), nextval('s') ORDER BY 1` | Two calls | One, and two without `ORDER BY` | "Function Volatility Categories" has a volatile function evaluated at every row that needs it, and allows merging calls only for stable ones |
| A volatile subquery in `FROM` under a join | Usually runs once | Once, or for each outer row, by its plan | No count is given. "`WITH` Queries" recommends `WITH` to prevent repeated side effects, and that runs once here |
| A `DELETE` whose trigger changes another of its rows | 27000, unless that row is already deleted | The same | The order of rows is unspecified, and here it is that of the primary key. PostgreSQL succeeds too if the rows were inserted in that order |
| A deferred trigger of rows that `ON DELETE SET NULL` updates | In the order of the index | In the order of its plan | No order of rows is given. The results are equal once its plan uses the same index |
| A deferred foreign key that is violated, beside a deferred trigger that fails or repairs it | Checked in the turn of the first change that violated it | Checked in the turn of each change whose row version is still current | No order is given among the events of a commit. Neither commits a violation |
| A failing expression of a routine's variables, in a statement that finds no row | Always fails | Fails only until it adopts a generic plan | "Expression Evaluation Rules" leaves open when constant parts are evaluated |
| `SET CONSTRAINTS` in a savepoint that is released, and then a rollback to an earlier one | Undone | Stays | "`ROLLBACK TO SAVEPOINT`" undoes every later command |
| `WHERE a = 3 GROUP BY ROLLUP (a)`, under `ORDER BY a` or `DISTINCT ON (a)` | NULL is a value of its own | Takes `a` for a constant, and neither sorts by it nor keeps both rows | It contradicts "Sorting Rows" and "`DISTINCT`". With `a + 0 = 3`, PostgreSQL gives Quorate's result |

Copying the first three would replace a documented result by an undocumented one, so none was attempted.

Some statements that PostgreSQL refuses are [accepted](../regression-suite.md#accepted-only-here). One kind [gave wrong values](dissimilar-record-fields.md). Refusing the others would break definitions that earlier releases
stored, and their dumps. The `DROP USER` among them names a role that has only default privileges, which go with it.

**Test.** `test_results_that_the_manual_specifies`.
