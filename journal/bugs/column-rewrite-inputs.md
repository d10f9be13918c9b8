# Column rewrites stored wrong values or orphans

- **Found by** independent testing of SQL answers, of schema changes and of transactions (models).
- **Symptom:** a second `USING` of one `ALTER TABLE` read the result of the first, and constraints were checked between them. Renaming a label during an online retyping split equal values into two. Rewriting a parent's key during the validation of a foreign key left orphans under a valid key. `USING` overwrote a generated column.
- **Cause:** each clause was a rewrite of its own. Each online step converted with its own catalog. The parent's rewrite checked only validated keys.
- **Fix:** all `TYPE` clauses are bound to the table from before the statement, and run in one rewrite of its original rows. A label that a pending rewrite converts cannot be renamed (55P03). A pending foreign key is checked like a validated one. `USING` on a generated column gets 42611.
- **Tests:** `SchemaTest.ConversionsOfOneStatementReadTheOriginalRow`, `PendingChangesKeepTheirInputs`, `tests/cluster/schema/test_column_rewrites.py`.
