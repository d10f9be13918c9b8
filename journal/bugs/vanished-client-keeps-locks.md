# A vanished client keeps its locks for 15 minutes if a reply to it is unacknowledged

- **Found by:** Reading, then measured once on one node of release 0.3.0, with the client's packets dropped.
- **Symptom:** An idle client's advisory lock ended after 121 s. With a reply in flight it took 938 s, and
  21 s if the session also had an `idle_in_transaction_session_timeout` of 20 s.
- **Cause:** TCP sends no keep-alive while it retransmits, so `net.ipv4.tcp_retries2` decides.
- **Fix:** Keep-alive ends an idle connection after 25 s. Every 4 s, a connection also reads `TCP_INFO`, and ends if
  output or two window probes are unanswered and nothing has arrived for 20 s. `TCP_USER_TIMEOUT` would also end
  a live client that does not read its results.
- **Limit:** Before Linux 6.15, the kernel [probes a closed window](vanished-client-behind-closed-window.md) at intervals that grow to 2 minutes.
- **Test:** `test_vanished_clients.py`, which took 24 s.
