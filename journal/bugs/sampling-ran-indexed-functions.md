# Sampling ran indexed functions as the reader

- **Found by** independent testing of guards, routines, schema changes and migrations (a model).
- **Symptom:** a table's owner became superuser when a superuser read the table. `ANALYZE` left a view, a setting or the owner's search path in the session. A failing function made the table unreadable, and an endless one occupied the sampling thread.
- **Cause:** the sample included every index expression, evaluated in the reader's statement.
- **Fix:** sampling skips expressions that call a routine or check a domain, and `SchemaSession::allows_user_code` refuses any that is missed. An error of a built-in expression counts as NULL.
- **Wrong guess:** that only sampling did. A scan of such an index computes each entry's key again, to skip stale ones, and `count(*)` chose it. The planner now uses such an index only for a query that contains each of its calls. So an index on `(a, f(b))` no longer serves a condition on `a` alone. Test: `test_scan_runs_no_function_as_reader`.
- **Failed attempt:** computing that key as the table's owner. Independent testing showed that a reader's temporary domain then ran as the owner, and that a scan missed rows where the owner had fewer privileges than the writers.
- **Rejected:** sampling as the owner. It would run the owner's code in every reader's session.
- **Cost:** default estimates for those indexes.
- **Test:** `test_sampling_runs_no_function`, `test_reader_needs_no_privilege_on_indexed_function`.
