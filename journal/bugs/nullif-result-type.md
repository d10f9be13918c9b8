# NULLIF of a date and a timestamp returned the common type

- **Found by** independent testing of SQL (a model).
- **Symptom.** `NULLIF(date, timestamp)` returns `timestamp`, and `NULLIF(timestamp, timestamptz)` returns `timestamptz`.
- **Cause.** The result is the converted operand. PostgreSQL compares these types without a conversion.
- **Failed attempt.** The result kept the left type, except in indexes, checks and generated columns, whose stored entries depend on the common type. Independent testing of queries (a model) showed worse bugs, so the change was undone:
  - `ON CONFLICT` got 42P10 for an index over such a `NULLIF`, and no query used that index.
  - Stored views got 42846 after the upgrade, and a default stored different values through old and new nodes.
  - `ADD COLUMN` gave existing and new rows different defaults.
- **Second failed attempt.** A client's text had the left type, and stored text kept the common type; new definitions were stored with a cast. Independent testing of stored definitions (a model) showed that existing programs broke, so this was undone too:
  - No query used an earlier release's index over such a `NULLIF`.
  - During an upgrade, `ON CONFLICT` got 42P10 on the old nodes for a new index.
  - `CREATE OR REPLACE VIEW` with the view's original text got 42P16.
- **Fix.** Both attempts failed because text does not name its release. [Stored trees](../stored-definitions.md) have their conversions, so an old definition keeps the common type and a new one has the left type. Below cluster version 4, new definitions keep the old types too. Lowering widens the operands, so a query still matches an old index, and `CREATE OR REPLACE VIEW` falls back to the old types if only those fit the view.
- **Tests.** `test_script_matches_postgresql[nullif_*]` and `test_nullif_in_table_expression_keeps_left_type`. For the attempts' bugs: `test_script_matches_postgresql[*_with_nullif]`, `test_definitions_of_second_release_keep_their_results` and `tests/cluster/upgrades/test_nullif_definitions_during_upgrade.py`.
