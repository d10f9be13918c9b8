# A timed-out commit passed a later lock of its session

- **Found by:** Independent testing of isolation and locks (models).
- **Symptom:** After 08007, the session's next `READ COMMITTED` block overwrote the late commit's update, or deleted the parent of its child.
- **Cause:** The lock request overtook the queued replay. A commit passes the locks of the owner that its claim names, which is the session.
- **Fix:** A session requests no lock until each of its commits with a claim has an outcome.
- **Rejected, without code:** A new owner after 08007 would wait for the session's own advisory locks.
- **Cost:** That wait, and one allocation for each commit with a claim.
- **Test:** `test_abandoned_replay_precedes_later_lock_of_its_session` in `tests/cluster/transactions/test_replay_equivalence.py`.
