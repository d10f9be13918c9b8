# Sampling ran indexed functions as the reader

- **Found by** independent testing of guards, routines, schema changes and migrations (a model).
- **Symptom:** a table's owner became superuser when a superuser read the table. `ANALYZE` left a view, a setting or the owner's search path in the session. A failing function made the table unreadable, and an endless one occupied the sampling thread.
- **Cause:** the sample included every index expression, evaluated in the reader's statement.
- **Fix:** sampling skips expressions that call a routine or check a domain, and `SchemaSession::allows_user_code` refuses any that is missed. An error of a built-in expression counts as NULL.
- **Wrong guess:** that only sampling did. A scan of such an index computes each entry's key again, to skip stale ones, and `count(*)` chose it. A scan now computes only the keys whose calls the query contains. For the others, it returns a row once, which takes memory for the rows that share the preceding keys. A partial index whose predicate has another call is not used. Tests: `test_scan_runs_no_function_as_reader`, `test_scan_by_leading_column_returns_each_current_row_once`.
- **Failed attempt:** not using the index at all. `(depot, f(code))` then no longer served `depot` alone, and disjoint writers conflicted.
- **Found in the fix**, by independent testing (a model): `count(*)` over 2 million rows of one depot chose that scan, and got 53200. The planner now counts its row fetches, and does not choose it for a range that it estimates at over 100,000 rows. A wrong estimate still gives that error: in the finder's test, three of the first four concurrent queries after the load did, and none of the next four. A bound at run time could compute the omitted keys as the table's owner once the set is full. Test: `test_scan_by_leading_column_is_chosen_only_for_small_range`.
- **Failed attempt:** computing that key as the table's owner. Independent testing showed that a reader's temporary domain then ran as the owner, and that a scan missed rows where the owner had fewer privileges than the writers.
- **Rejected:** sampling as the owner. It would run the owner's code in every reader's session.
- **Cost:** default estimates for those indexes.
- **Test:** `test_sampling_runs_no_function`, `test_reader_needs_no_privilege_on_indexed_function`.
