# DROP TABLE discarded pending deferred triggers

- **Found by** independent testing of conflicts (a model).
- **Symptom:** a block filled a staging table whose deferred trigger publishes each row, dropped it, and committed. Nothing was published.
- **Cause:** unlike `TRUNCATE` and `ALTER TABLE`, a drop did not look at the deferred checks.
- **Fix:** it gets 55006 for a pending trigger.
- **Failed attempt:** running the deferred checks before the foreign keys were dropped gave 23503 for a key that the statement removes. Independent testing (a model) found that.
- **Cost:** none.
- **Test:** `table_with_pending_trigger_cannot_be_dropped` in `type_cases/definitions.sql`.
