# A lagging node's advisory lock lasted as long as the sequencer kept changing

- **Found by:** Reading, during the fix for [an absent node](elections-prolonged-lock-of-absent-node.md).
- **Symptom:** With the holder's disk frozen and an election every 5 s, the lock was still held after 120 s,
  instead of 60 s.
- **Cause:** Each sequencer counted the lag from its own start.
- **Fix:** Every node records since when a peer's heartbeats have reported a lag, and a new sequencer
  continues from that time. The count restarts if the peer applied entries during a gap of over 1 s in its
  heartbeats, because it may have been synced then. A sequencer that has restarted counts from its start.
- **Cost:** None.
- **Tests:** `tests/cluster/locks/test_lock_of_lagging_node.py` and `PeerTest.LagRestartsIfThePeerMayHaveBeenSynced`.
