# The log's timestamps lagged by a link's delay

- **Found by** independent testing of recorded histories (a model).
- **Symptom:** with correct clocks in three sites, `restore --time T` included a statement that was sent 2.6 ms after T.
- **Cause:** a heartbeat's time counted as the peer's time at its arrival, so the median of the clocks was late by one transit.
- **Fix:** the estimate moves toward the sequencer's own clock by up to half the lowest round trip. With correct clocks it never passes the true time.
- **Second fix:** a heartbeat that queued, or a link that had become slower, still made timestamps late by the added delay. The limit now counts from the heartbeat with the shortest transit, until a round trip shows that the peer's clock is behind that one. Queues do not raise this limit.
- **Third fix:** a commit joined the batch that a replayed statement had opened, and got its timestamp. Beside a contended row, a fifth of the commits were dated up to 3 ms before their statements. The sequencer now closes that batch first, and reads its clock after it has taken the submissions. That costs one more batch per flush under contention; its speed was not measured. Test: `test_no_commit_is_dated_before_its_statement`.
- **Left:** timestamps are late by half the difference between a link's two directions, which no protocol can measure. Independent testing (a model) showed that twice, and the last test below has it as an expected failure. If a majority of the clocks is wrong, no node can know the time, and `restore --time` follows those clocks.
- **Rejected:** allowing the heartbeat's own round trip. A fast sequencer could then expire rows early by as long as its packets queue.
- **Cost:** on an asymmetric link, a fast sequencer can advance the timestamp by less than half the round trip, and with drifting clocks by up to one more transit.
- **Tests:** `PeerTest.WallTimeIncludesTheTransitThatTheOwnClockConfirms`, `PeerTest.QueuedHeartbeatNeitherDelaysTheWallTimeNorHelpsAFastClock` and `test_restore_to_time_omits_later_commit_after_links_slow_down`. The finder's script failed on the default links before the fix, and passed three times after it.
