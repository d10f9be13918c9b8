# A trigger's `SET CONSTRAINTS` missed the deferred events of its own statement

- **Found by** comparing random routines with PostgreSQL (a model's fuzzer).
- **Symptom:** `SET CONSTRAINTS ALL IMMEDIATE` in an `AFTER` trigger neither checked nor fired what later rows of the statement had deferred. Those ran after the trigger had returned, outside its handler and at another `pg_trigger_depth()`. At the commit, the events of a trigger's own statements also preceded them.
- **Cause:** an event was deferred only when its turn came.
- **Fix:** events run in rounds. A round first passes all its deferred events to the transaction, and then runs the others, whatever timing a trigger sets meanwhile. The events of referential actions form the next round.
- **Likewise,** `SET CONSTRAINTS ... IMMEDIATE` went on with the events that its triggers queued after they had deferred the constraint again. Each of its rounds now reads the current timing.
- **Cost:** a round with a deferrable key or trigger reads its events twice. A deferred check is kept until the commit also if a cascade of the same round would have satisfied it.
- **Test:** `tests/cluster/routines/scripts/deferral_before_triggers.sql`.
