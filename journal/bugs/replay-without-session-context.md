# A replay used the sequencer's node view, and ignored SET CONSTRAINTS

- **Found by:** Independent testing of write paths (a model).
- **Symptom:** A contended `UPDATE` that read `quorate.nodes` stored the sequencer's site as the
  local one. A replayed block committed although a statement violated a key that `SET CONSTRAINTS`
  had made immediate.
- **Cause:** That view did not ask for the session, which is how the others declined a replay. The
  request did not carry the timing.
- **Fix:** A scan of any view of the schema `quorate` declines the replay. After `SET CONSTRAINTS
  ... IMMEDIATE`, the request tells the sequencer to defer no constraint.
- **Cost:** A new first statement in the request, from cluster version 3. Below it, such a
  transaction is not replayed.
- **Tests:** `BlockReplayTest.ReplayChecksConstraintsThatWereMadeImmediate` and
  `tests/cluster/transactions/test_replay_context.py`.
