# `CREATE INDEX` was not online after a statement that only named its table

- **Found by** independent testing of migrations (a model). Release 0.4.0 did not have it.
- **Symptom:** in a `READ COMMITTED` block, `SELECT ... LIMIT 0` or `EXPLAIN` made a later `CREATE INDEX` lock out the writers for the whole build.
- **Cause:** a query [records its tables' descriptors](earlier-reads-missed-new-storage.md). The provisional index changes the descriptor, which would have failed that read at the commit, so the online build was refused.
- **Fix:** the read is validated just before the separate commit, and becomes a read of the current snapshot, for which the block's own commits do not count. Only a read of the table's rows prevents the online build.
- **Rejected:** ignoring the own commit when the earlier reads are validated. It overwrites the descriptor, and so would hide a `TRUNCATE` that preceded it.
- **Tests:** `test_index_is_built_online_after_statement_that_read_no_row`, `test_online_index_hides_no_reload_of_queried_table`.
