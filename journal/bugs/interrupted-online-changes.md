# An interrupted online change was completed later

- **Found by** independent testing of client histories, of guards, and of recovery (models).
- **Symptom:** after `pg_terminate_backend`, a disconnect or a drain, the client got 57P01, and the column was rewritten seconds later. A cancelled foreign key stayed if its parent was being rewritten. A restored cluster completed a rewrite that the original had cancelled. Every node took over a slow change, so no other takeover ran.
- **Cause:** only `SqlError` removed a change, and a failed removal was reported as a definite error. The supervisor took any change without recent progress for that of a failed node, and ran it on its only thread.
- **Fix:** every exception but a failure of the node removes the change, and a failed removal gives 08007. A table under a rewrite may lose a referencing table. The node that runs a slow change stores a heartbeat. One node claims a stalled change by a commit, and runs it on a thread of its own, as the table's owner. `restore` marks the pending changes, which the supervisor then removes.
- **Rejected:** an advisory lock as the sign of life. It ends when the sequencer changes, and its transaction would keep a snapshot open for hours.
- **Cost:** one small commit per second while a step takes over half a second. Two more keys per change, which released nodes take for progress. A drain that times out waits up to 2 s more, for the sessions that it terminates.
- **Tests:** `tests/cluster/schema/test_interrupted_online_changes.py`, `SchemaTest.FailedForeignKeyIsRemovedDuringARewriteOfItsParent`.
