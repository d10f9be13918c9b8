# A repeated subquery, and a parameter of CREATE TABLE AS, were refused

- **Found by** independent testing of SQL and of clients (a model); Django's own tests write the first.
- **Symptom.** A subquery in both the select list and `GROUP BY` or `DISTINCT ... ORDER BY` got 42803 or 42P10. `CREATE TABLE AS` and `SELECT INTO` with a bound parameter got 42P02 or 08P01.
- **Cause.** Expressions compare subqueries by identity. Utility statements had no plan, and so no parameters.
- **Fix.** In a query with `GROUP BY` or `DISTINCT`, subqueries with equal syntax and no volatile call share one expression. Such a utility statement has the plan of its query, from which the session takes the parameter types.
- **Test.** `tests/cluster/queries/test_accepted_queries.py`.
