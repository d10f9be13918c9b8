# The removal of a temporary schema crashed every node at every start

- **Found by** independent testing of guards (a model).
- **Symptom:** an ordinary role stopped the cluster, and each restart crashed again.
- **Cause:** the removal rewrote a table whose key had a temporary domain, and an indexed function overflowed the stack. Nothing counted the attempts.
- **Fix:** [a larger reserve](stack-overflow-below-recursion.md) for the crash, and [`JobAttempts`](../job-attempts.md) for the loop.
- **Cost:** two synchronous writes of a small file per attempt.
- **Test:** `test_removal_of_temporary_schema_stops_after_it_ended_node`, `test_periodic_check_of_table_stops_after_it_ended_node`.
