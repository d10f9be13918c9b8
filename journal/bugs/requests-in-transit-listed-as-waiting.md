# `pg_locks` listed requests in transit as waiting

- **Found by** `test_binary_value_has_type_of_its_transaction`, which failed in three full runs: a binary `COPY` stored 4.65e18 instead of 1500.
- **Symptom:** the test starts a type change, and goes on once that has committed or `pg_locks` shows it waiting. It was shown waiting although nothing held a lock. The `COPY` then committed first, under the old type, and the change converted its value. That order is legal, but the client had been told otherwise.
- **Cause:** a node enters its own request into its copy of the lock table when it submits it, and `pg_locks` listed that copy.
- **Fix:** the listing omits what the sequencer has not yet queued. Other tests that wait on the same condition had the same race. The test itself now waits for Quorate's acknowledgement, and so also fails if a block that has only read a table delays its migration.
- **Wrong guess:** a stale description in `COPY`. Printing all of `pg_locks` at the moment of the wait showed one row and no holder.
- **Cost:** none.
- **Test:** `test_uncontended_request_is_never_listed_as_waiting`.
