# A worker's catalog answered with defaults

- **Found by** independent testing of table storage and operations (a model).
- **Symptom:** `to_regproc` found no user function on a worker, so a `COPY` with such a filter lost rows. During an upgrade, workers stored multidimensional arrays.
- **Cause:** `TypeCatalog` had default methods, which the workers' catalogs did not override.
- **Fix:** every method is pure virtual, and `UnavailableCatalog` returns the rows to the session.
- **Cost:** multidimensional arrays are parsed on the session's thread.
- **Test:** `test_workers_of_query_and_copy_find_function_by_name`.
