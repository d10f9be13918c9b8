# AFTER triggers always ran after the foreign keys

- **Found by** independent testing of routines (a model).
- **Symptom:** a trigger named `"ArchiveItems"` found the children already deleted. `AFTER STATEMENT` triggers ran after deeper cascades, and a self-referencing cascade had one transition table.
- **Cause:** a row queued its foreign keys before all triggers, and statement triggers ran after the whole queue.
- **Fix:** row triggers whose names sort before `RI_ConstraintTrigger_` are queued first. Statement triggers are events at the end of each query, and an operation closes once a trigger has received its transition table. This is the queue of commit 747c404c.
- **Cost:** none.
- **Test:** `scripts/trigger_order.sql`, against PostgreSQL.
