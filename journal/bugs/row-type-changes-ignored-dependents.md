# A change of a row type ignored what depended on it

- **Found by** independent testing of migrations and schema changes (a model).
- **Symptom:** an index over a row missed rows and admitted duplicates after a field was added. Checks and indexes of other tables outlived a dropped field, read the next one, and could end a node. `CASCADE` dropped a trigger with `OLD.* IS DISTINCT FROM NEW.*`, and views that read other columns. A column that was dropped and added in one statement showed its old values. An online rewrite ignored dependents that were created while it ran, and changes of its new type.
- **Cause:** drops, type changes, the check of stored row types and the last online step each had their own list of dependents. The stored references do not tell a named column from a whole row.
- **Fix:** `row_type_dependents.cc` answers for all of them, from one dependency graph. The references select candidates, and the tree decides whether a column is named. Indexes that use the row type are rebuilt, which replaces the refusal of `DROP COLUMN` under a whole-row index. Shapes are compared by column index. A dropped primary key rewrites its table after the last cascade; earlier, the rewrite evaluated expressions whose objects were gone, and could fail an assertion.
- **Rejected:** storing exact references. A node of 0.4.0 would then drop a column under a view that it cannot adapt, and existing definitions would stay wrong. Rebuilding an index in the last online step could lose to steady writers for ever.
- **Cost:** a rebuild locks its table, and a column rewrite of a table whose row type is indexed is not online. Retyping a field that another table's check or index names gets 0A000.
- **Tests:** `type_cases/definitions.sql`, `test_online_rewrite_excludes_dependent_change`, `test_random_case`.
