# `pg_logical_emit_message` stopped the nodes of release 0.5.0

- **Symptom.** During a rolling upgrade, one call made every older node exit. Never released.
- **Cause.** 0.5.0 does not know log records, and this function did not check the cluster version.
- **Fix.** It gives 55000 below that version.
- **Test.** `test_logical_message_is_not_logged`.
