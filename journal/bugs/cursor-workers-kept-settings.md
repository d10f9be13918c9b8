# A cursor filtered with the settings of an earlier `FETCH`

- **Found by** independent testing of tables (a model).
- **Symptom:** after `SET TimeZone`, a cursor over a large table returned rows that only the former zone selects.
- **Cause:** the workers of a parallel scan copy the settings once, and run ahead of the session.
- **Fix:** a scan stays in the session if its execution may be suspended, its parent streams its rows, and one of the workers' expressions is not immutable.
- **Rejected:** restarting the workers after a change. Their results have no keys, so the scan could not resume within a range.
- **Cost:** such a cursor, or a portal with a row limit, scans on one thread.
- **Test:** `test_parallel_cursor_uses_time_zone_of_its_fetch`.
