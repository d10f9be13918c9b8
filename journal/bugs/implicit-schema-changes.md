# Side effects on the catalog surprised their statements

Found by independent testing of isolation, of temporary objects and of upgrades (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `READ COMMITTED` block kept its snapshot, and got 40001, after it indexed the first row with some time zone | It stored the zone's rules, and any write of a key that is no row ended that level, since only rows are locked | Those keys are unique to their writer, and the ranges of other rules are certified at every level, so they need no lock | `test_insert_with_new_time_zone_stays_read_committed` |
| After `DISCARD ALL`, a temporary view still blocked `DROP TABLE` | The statement only released the schema to the background removal | It runs that removal itself, and leaves only a failure to the background. That costs a commit if the session has temporary objects | `test_discard_all_drops_temporary_objects_before_it_returns` |
| At cluster version 3, `VACUUM FULL` got 55000 for a table without a primary key | Its rewrite assigns the first key column to itself, and text cannot name the row identifier | It assigns the first visible column there | `test_vacuum_full_rewrites_table_without_primary_key` |
