# A dropped column's values keep their disk space

- **Found by** independent testing of storage (a model).
- **Symptom:** after `DROP COLUMN`, the files keep their size until each row is updated or the table is rewritten. The manual promises that storage is reclaimed in the background. PostgreSQL keeps the space too, until the rows are updated or `VACUUM FULL` runs, which has no effect here.
- **Cause:** storage treats a row as bytes, and only the catalog knows the dropped column.
- **Not fixed.** Two designs were weighed, and neither was built. Rewriting the rows through the log gives concurrent writers 40001, and logs the whole table. Removing the values in merges changes rows under earlier snapshots, and makes the nodes' checksums differ.
- The online rewrite was also rejected, by reading: started in the background, it would give the next `ALTER TABLE` 55P03, abort the table's writers, need space for a second copy, and restart each row's `ttl`.
- **Test:** `test_removed_data_is_reclaimed[drop_column]`, an expected failure.

**Status in release 0.5.0:** `VACUUM FULL` reclaims the space, and the test runs it. The text above is from before that.
