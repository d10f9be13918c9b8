# Other sessions trusted and copied a pending index

- **Found by** independent testing of schema changes and of sessions (models).
- **Symptom:** during an `ADD PRIMARY KEY` that later failed, `GROUP BY` of its columns returned arbitrary rows. `ON CONFLICT DO NOTHING` got 23505. `LIKE` copied an index that its block then rolled back.
- **Cause:** these readers of the catalog ignored `Index::is_ready`, and `ON CONFLICT` looked in an index that the scan does not fill.
- **Fix:** grouping, `LIKE`, `ON CONSTRAINT`, `REFERENCES` and `convalidated` treat a pending index or check as absent. `DO NOTHING` also looks in the table's copy.
- **Tests:** `SchemaTest.WritersCheckAPendingPrimaryKeyAgainstCopiedRows`, `PendingChangesKeepTheirInputs`, `tests/cluster/schema/test_pending_indexes.py`.
