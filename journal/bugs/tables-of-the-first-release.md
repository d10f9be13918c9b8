# Tables of release 0.1 lost rows and kept stale index entries after an upgrade

- **Found by** a review of the changelog's manual steps, and reproduced by independent testing (a model).
- **Symptom:** rows expired under a `ttl` that release 0.1 had lengthened or reset, or after a year of 360 days. A unique index on `float8::text` refused a key on an empty table.
- **Cause:** that release stored deadlines once, and computed entries under the writer's settings. Only manual steps repaired them.
- **Fix:** once the cluster version is 3, one background pass visits every table with a `ttl` or an expression index. It applies a longer or reset `ttl`, raises each deadline that precedes `ttl_column` plus `ttl`, and corrects the entries of indexes that depend on a setting. It never shortens a deadline or changes a value. New clusters skip it.
- **Limit:** without a `ttl_column`, nothing records when a row was written or under which `ttl`, except [the log](lengthened-ttl-without-column.md). A row can expire before the pass reaches it.
- **Why no repair is exact:** a row stores its deadline and a sequence number, a descriptor only the current `ttl`, and only the log maps sequence numbers to times. Once it is trimmed, two histories leave the same data: a row written 23 hours ago under `ttl = '1 day'`, followed by an unrelated `ALTER TABLE`; and a row written an hour ago under 2 hours, followed by `SET (ttl = '1 day')`. The first must expire in an hour, the second in 23. Extending every row that is older than its descriptor would keep overdue rows of any altered table for up to another `ttl`. A deadline's rounding reveals only a `ttl` below 500 s.
- **Why expiry cannot wait for the pass:** while a node of release 0.1 runs, it hides the row at its old deadline, compacts it away, and commits inserts of the same key. An upgraded node that kept the row would diverge. Once the last node is upgraded, a pause is possible, but a deadline does not show whether it is early, and index entries lack the `ttl_column`. So every correct row of every such table would outlive its `ttl` until the scan ends, which takes hours for billions of rows. `test_ttl_of_first_release.py` shows a trimmed log and a mixed cluster.
- **Rejected:** building such an index again. Uniqueness would lapse meanwhile, and a duplicate would drop the index.
- **Cost:** one scan of each table with a `ttl_column` or such an index, on half a core, also for clusters that release 0.1 never ran.
- **Tests:** `test_ttl_set_by_previous_release_applies_after_upgrade`, `test_index_of_previous_release_has_no_entry_for_deleted_row`.
- **Since release 0.4:** see [inherited tables](../inherited-tables.md).
