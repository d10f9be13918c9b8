# A vanished client keeps its locks for 15 minutes if a reply to it is unacknowledged

- **Found by:** Reading, then measured once on one node of release 0.3.0, with the client's packets dropped.
- **Symptom:** An idle client's advisory lock ended after 121 s. With a reply in flight it took 938 s, and
  21 s if the session also had an `idle_in_transaction_session_timeout` of 20 s.
- **Cause:** TCP sends no keep-alive while it retransmits, so `net.ipv4.tcp_retries2` decides.
- **Not changed:** The locks end with the connection, as documented, and the manual states no time for that.
  `TCP_USER_TIMEOUT` would also end a live client that does not read its results.
- **Test:** None.
