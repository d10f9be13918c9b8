# No login completed under a login overload

- **Found by** independent testing of the fix for [reconnecting sockets](reconnecting-sockets-blocked-logins.md), which caused it. It was never released.
- **Symptom:** with `max_connections=100`, 4,500 clients with a round trip of 300 ms and a connect timeout of 2 s completed no login in 10 s. Release 0.3.0 completed 3,100.
- **Cause:** at the socket limit, new connections waited in the listen backlog. The wait grew to just below the clients' timeout, so each accepted client gave up during its handshake.
- **Fix:** connections wait only behind stalled handshakes. Once clients have ended 256 more handshakes at the limit than the node has closed as stalled, new connections are closed at once. A limit on the age of waiting connections was rejected: a login needs up to 2 s to pass stalled sockets, which is a usual connect timeout.
- **Cost:** the first stalled sockets after an overload keep logins out for up to 2 s.
- **Test:** `test_clients_with_connect_timeout_log_in_under_overload`.
