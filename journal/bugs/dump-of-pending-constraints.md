# A dump had a constraint whose statement then failed

- **Found by** independent testing of the fixes for pending indexes (models).
- **Symptom:** a dump taken during an online `ADD CHECK` or `ADD FOREIGN KEY` had it as `NOT VALID`, although it was removed again.
- **Cause:** `pg_constraint` showed a pending constraint like one that was added as `NOT VALID`.
- **Fix:** it appears as inherited until it is validated, which pg_dump skips.
- **Rejected:** hiding the row. After 08007, a client could not tell a pending change from a removed one.
- **Test:** `test_dump_omits_constraints_that_are_being_added`.
