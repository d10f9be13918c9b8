# The log's timestamps lagged by a link's delay

- **Found by** independent testing of recorded histories (a model).
- **Symptom:** with correct clocks in three sites, `restore --time T` included a statement that was sent 2.6 ms after T.
- **Cause:** a heartbeat's time counted as the peer's time at its arrival, so the median of the clocks was late by one transit.
- **Fix:** the estimate moves toward the sequencer's own clock by up to half the lowest round trip. With correct clocks it never passes the true time.
- **Left:** a heartbeat that queues, or a link that has become slower within 10 minutes, still makes timestamps late by the added delay.
- **Rejected:** allowing the heartbeat's own round trip. A fast sequencer could then expire rows early by as long as its packets queue.
- **Cost:** on an asymmetric link, a fast sequencer can advance the timestamp by less than half the round trip.
- **Tests:** `PeerTest.WallTimeIncludesTheTransitThatTheOwnClockConfirms`. `test_restore_to_time_omits_later_commit_after_links_slow_down` is an expected failure. The finder's script failed on the default links before the fix, and passed three times after it.
