# A function in a rewrite read the half-filled table

- **Found by** independent testing of routines and schema changes (a model).
- **Symptom:** `ALTER COLUMN TYPE ... USING f()` stored NULL where `f` looked up a later row. An online conversion lost the search path and, for a composite value, `IntervalStyle`.
- **Cause:** the new, empty storage was in the catalog during the copy. An online conversion records neither setting, and its test overlooked casts of `regclass` and of rows.
- **Fix:** routines see the previous catalog during the copy. A `CHECK` that calls one is validated afterwards, on the complete table. Conversions from or to such types run in the statement's transaction.
- **Rejected:** refusing the read with 0A000. The old storage is still readable, so the right answer is as cheap.
- **Cost:** one more scan for each such `CHECK`, and those conversions block writers.
- **Test:** `test_function_in_rewrite_reads_all_rows`, `test_check_in_rewrite_reads_all_new_rows`, `test_conversion_has_search_path_and_interval_style_of_its_statement`.
