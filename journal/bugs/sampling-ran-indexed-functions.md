# Sampling ran indexed functions as the reader

- **Found by** independent testing of guards, routines, schema changes and migrations (a model).
- **Symptom:** a table's owner became superuser when a superuser read the table. `ANALYZE` left a view, a setting or the owner's search path in the session. A failing function made the table unreadable, and an endless one occupied the sampling thread.
- **Cause:** the sample included every index expression, evaluated in the reader's statement.
- **Fix:** sampling skips expressions that call a routine or check a domain, and `SchemaSession::allows_user_code` refuses any that is missed. An error of a built-in expression counts as NULL.
- **Wrong guess:** that only sampling did. A scan of such an index computes each entry's key again, to skip stale ones, and `count(*)` chose it. That check now runs in a `MaintenanceScope` unless the reader is the owner, and the planner uses the index only for a key or an order. Test: `test_scan_runs_no_function_as_reader`.
- **Rejected:** sampling as the owner. It would run the owner's code in every reader's session.
- **Cost:** default estimates for those indexes.
- **Test:** `test_sampling_runs_no_function`, `test_reader_needs_no_privilege_on_indexed_function`.
