# A schema statement without an effect left stale queries uncertified

- **Found by** independent testing of transactions (a model). Release 0.4.0 has it too.
- **Symptom:** after `CREATE TABLE IF NOT EXISTS`, or a schema change that was rolled back, a `READ COMMITTED` block missed a commit, and booked a room a second time.
- **Cause:** the statement made the block keep its snapshot and take no write locks. The commit certified the queries only if catalog writes remained.
- **Fix:** a block that has left that level for a schema statement certifies its later queries, if it writes. The earlier ones were correct, and still count only in a migration.
- **Cost:** such a block gets 40001 if a row that it has queried changes, also after `TRUNCATE` of a temporary table. Beside one busy row, independent testing (a model) saw 20 to 24 of 32 such blocks fail, and none before. At first a query just before the statement counted too (8 of 32). Moving those reads aside would invalidate a savepoint's position, so the later ones are copied instead.
- **Not chosen:** returning to the level, which needs the earlier writes locked and their reads released.
- **Tests:** `test_queries_after_schema_statement_without_effect_are_certified` and `test_room_is_booked_once`.
