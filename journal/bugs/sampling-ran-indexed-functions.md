# Sampling ran indexed functions as the reader

- **Found by** independent testing of guards, routines, schema changes and migrations (a model).
- **Symptom:** a table's owner became superuser when a superuser read the table. `ANALYZE` left a view, a setting or the owner's search path in the session. A failing function made the table unreadable, and an endless one occupied the sampling thread.
- **Cause:** the sample included every index expression, evaluated in the reader's statement.
- **Fix:** sampling skips expressions that call a routine or check a domain, and `SchemaSession::allows_user_code` refuses any that is missed. An error of a built-in expression counts as NULL.
- **Wrong guess:** that only sampling did. A scan of such an index computes each entry's key again, to skip stale ones, and `count(*)` chose it. A scan now computes only the keys whose calls the query contains. For the others, it returns a row once, which takes memory for the rows that share the preceding keys. A partial index whose predicate has another call is not used. Tests: `test_scan_runs_no_function_as_reader`, `test_scan_by_leading_column_returns_each_current_row_once`.
- **Failed attempt:** not using the index at all. `(depot, f(code))` then no longer served `depot` alone, and disjoint writers conflicted.
- **Found in the fix**, by independent testing (a model): `count(*)` over 2 million rows of one depot chose that scan, and got 53200. The planner now counts its row fetches, and the scan keeps the rows' keys in a `RowHashTable`, which spills. Tests: `test_scan_by_leading_column_is_not_chosen_for_most_rows`, `test_concurrent_scans_by_leading_column_fit_memory_budget`.
- **Failed attempt:** a 128-bit hash of each row in memory. With a budget of 256 MiB, concurrent scans still got 53200 if the planner took their ranges for small.
- **Failed attempt:** not choosing that scan for over 100,000 estimated rows. Writers of large depots conflicted again, and a wrong estimate still gave 53200. Test: `test_writers_of_different_large_ranges_commit`.
- **Failed attempt:** computing that key as the table's owner. Independent testing showed that a reader's temporary domain then ran as the owner, and that a scan missed rows where the owner had fewer privileges than the writers.
- **Rejected:** sampling as the owner. It would run the owner's code in every reader's session.
- **Cost:** default estimates for those indexes.
- **Test:** `test_sampling_runs_no_function`, `test_reader_needs_no_privilege_on_indexed_function`.
