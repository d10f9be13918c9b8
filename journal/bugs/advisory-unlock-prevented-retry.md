# A routine that released a session's advisory lock got 40001

- **Found by:** Independent testing of field cases (a model), by hand and under contention.
- **Symptom:** At `READ COMMITTED`, a routine that called `pg_advisory_lock`, updated a row and called `pg_advisory_unlock` got 40001 whenever it had waited for another writer of that row.
- **Cause:** Its writes were locked or certified after the release, when neither the statement nor the transaction can run again.
- **Fix:** A statement that names one of the session's advisory lock functions is a wait boundary, as one with `pg_sleep` is. The routine's writes lock their rows and run again alone, also outside a block, and a larger batch is locked before the release.
- **Rejected, without code:**
  - Locking inside `pg_advisory_unlock`. Routines call it in exception handlers, whose rollbacks would release the locks of earlier writes.
  - A snapshot for every statement after the lock. A batch job under such a lock would pay a round trip for each row.
- **Regression:** The first version counted only writes. With linearizable reads, independent testing (a model) saw 20,000 look-ups under such a lock take 16 s instead of 0.1 s, so queries count too.
- **Cost:** Such a routine pays a round trip for each write, or linearizable query, among the first 32 statements after a boundary.
- **Still open:** A routine that keeps its statement's snapshot, such as a trigger, has no boundaries. Nor is a name in `EXECUTE` text, an assignment or a condition one: `Activation::prepare_expression` ignores `sleeping_fragments`. No change was tried there; it would also send a loop around `pg_try_advisory_lock` through `retry_if_polling`. An `EXCEPTION` block that begins after more than 32 writes keeps its snapshot, so a release within it locks nothing. More than 32 writes after a release are locked together, and cannot run again.
- **Tests:** `tests/cluster/locks/test_routine_session_locks.py`.
