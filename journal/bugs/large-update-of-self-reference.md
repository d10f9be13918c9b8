# A large UPDATE of a self-referencing column got 53200

- **Found by:** Independent testing of drivers (a model).
- **Symptom:** With `memory_budget = 256MiB`, setting `parent_id` in 1.2 million rows failed. Release
  0.2.0 committed it.
- **Cause:** The fix for [a cascade that removed the statement's row](cascade-removed-own-row.md) took
  every `UPDATE` or upsert of the parent table for a possible removal of a parent, and so queued one
  check per row in memory.
- **Fix:** Only a statement that deletes, assigns a referenced column, or updates a table with a
  referenced generated column counts. If no foreign key of the child has a referential action, such a
  statement queues only its first 1,024 checks: the check of a removed parent finds any later child.
- **Left:** With `CASCADE`, `SET NULL` or `SET DEFAULT`, it still queues one check per changed reference
  (`test_large_update_that_assigns_unchanged_key_with_cascade`, an expected failure).
- **Cost:** Beyond those checks, the 23503 can have the parent's message where PostgreSQL has the child's.
- **Tests:** `tests/cluster/queries/test_large_reference_update.py`;
  `test_statement_fails_if_it_changes_parent_key_of_its_row` covers the statements that still count.
