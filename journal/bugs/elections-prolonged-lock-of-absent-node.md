# A dead node's advisory lock lasted as long as the sequencer kept changing

- **Found by:** Independent testing with a recorded history (a model).
- **Symptom:** With an election every 3 s, the lock of a killed node was still held after 30 s, instead of 5 s.
- **Cause:** The lock is stored, but each sequencer counted its node's absence from its own start.
- **Fix:** Every node records when it applied the view that removed a process, and a new sequencer continues
  from that time. A node that has restarted or installed a snapshot since counts from then.
- **The same mistake:** [The 60 s of a lagging member](elections-prolonged-lock-of-lagging-node.md).
- **Cost:** None.
- **Test:** `tests/cluster/locks/test_lock_of_absent_node.py`.
