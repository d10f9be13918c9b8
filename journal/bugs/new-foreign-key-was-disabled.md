# A foreign key that was added after DISABLE TRIGGER ALL was not enforced

- **Found by** independent testing of routines (a model).
- **Symptom:** orphans committed, and cascades did not run.
- **Cause:** one flag of the table disabled every key.
- **Fix:** the table lists the keys that were added since, in a tagged field of cluster version 5.
- **Cost:** until every node is upgraded, adding such a key gets 55000. Keys that an earlier release added stay disabled until `ENABLE TRIGGER ALL`.
- **Test:** `scripts/trigger_order.sql`, against PostgreSQL.
