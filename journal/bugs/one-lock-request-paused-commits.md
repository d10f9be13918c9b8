# One request for row locks paused all commits

- **Found by:** Independent testing of the core (a model).
- **Symptom:** With 3,000 sessions waiting in `LOCK TABLE`, a `FOR UPDATE` of 1,000 rows paused commits for
  1.7 s and deposed the sequencer. Other sessions got 53200.
- **Cause:** Each row divides the table's range and copies its queue. The limit on the queues' length was
  checked only before the request, which then added 6 million slots in one step, on every node.
- **Fix:** The limit counts the slots that the request would copy. The origin no longer inserts such a
  request into its copy of the table before the sequencer has accepted it.
- **Cost:** A request beyond the documented limit gets 53200, where the first one used to succeed. One within
  it can still copy 1.5 million slots.
- **Test:** `test_one_request_cannot_exceed_limit_on_locks`.
