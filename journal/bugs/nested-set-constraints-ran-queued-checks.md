# `SET CONSTRAINTS` in a deferred trigger ran the rest of the queue

- **Found by:** Comparing random routines with PostgreSQL (a model's fuzzer).
- **Symptom:** A commit got 23503 for a parent that the trigger was about to insert. Later triggers ran nested, at another `pg_trigger_depth()`.
- **Cause:** The nested statement ran every pending check. PostgreSQL first marks the checks of a round, and a nested statement runs only newer ones.
- **Fix:** A call selects its checks round by round, and nested calls skip them.
- **Test:** `tests/cluster/routines/scripts/deferred_trigger_rounds.sql`.
