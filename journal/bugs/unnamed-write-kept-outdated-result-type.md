# An unnamed write failed for a result type that its client had never seen

- **Found by** `test_lagging_node_answers_as_current_node`, which failed once on a busy machine, and passed when repeated.
- **Symptom:** at `READ COMMITTED`, `UPDATE ... RETURNING *` got 0A000, `cached plan must not change result type`, just after an acknowledged type change.
- **Cause:** Bind plans an unnamed write without confirming its types. If the statement's snapshot then had the change, only other parameter types made the request start again.
- **Fix:** other result types do too.
- **Cost:** none.
- **Test:** `test_unnamed_write_follows_changed_result_type`.
