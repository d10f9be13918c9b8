# The last part of a procedure committed although its pipeline failed

- **Found by** independent testing of clients and routines (a model).
- **Symptom:** the writes after a procedure's last `COMMIT` stayed when a later statement before Sync failed.
- **Cause:** the procedure committed that part itself, so that it could run it again after a conflict.
- **Fix:** it does so only for a simple query, or if Sync is the next buffered message. Otherwise the part stays open, without a restart point.
- **Rejected:** always leaving it to Sync. A plain `CALL` would then get 40001 after its earlier parts had committed.
- **Cost:** in a longer pipeline, a conflict at Sync gives 40001 instead of a retry.
- **Test:** `test_last_part_of_procedure_ends_with_its_pipeline`.
