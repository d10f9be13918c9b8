# Queries omitted or merged the calls of volatile functions

**Found by.** Independent testing of plain SQL and of conflicts (models).

**Symptom.** Statements succeeded without the writes that PostgreSQL makes, or stored one `nextval()` in many rows.

| Case | Cause | Fix |
|---|---|---|
| Unread rows of a data-modifying `WITH` query | `RETURNING` was not evaluated for them | It is |
| A correlated `WITH` query | Its rows were kept while the outer values were equal | A volatile one also depends on a value that its query level assigns at each start |
| An unread aggregate, window call or uncorrelated subquery | It was pruned | Nothing with a volatile call is, at any depth |
| Two equal set-returning calls | They were merged | Not if the function is volatile and the call is a whole result column |
| Rows that `OFFSET` skips | The columns were computed above the limit | Volatile ones are computed below it |

**Test.** `tests/cluster/queries/test_evaluated_calls.py`.
