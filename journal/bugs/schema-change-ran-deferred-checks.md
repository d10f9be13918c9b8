# A schema change ran the deferred checks of another table's writes

- **Found** before release 0.4.0, which had an expected failure for it.
- **Symptom:** a block inserted a child, altered the parent table, and got 23503 before it could insert the parent. PostgreSQL checks at the commit.
- **Cause:** a change of either table ran every pending check of the foreign key, because a check holds the key of its row.
- **Fix:** only the written table's rows are held that way, so a check stays pending across changes of the other table. A change of the written table gets PostgreSQL's 55006 if a check still fails.
- **Cost:** none.
- **Test:** `test_check_stays_pending_after_a_schema_change`.
