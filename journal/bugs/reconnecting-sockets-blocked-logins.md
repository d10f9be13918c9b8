# Reconnecting unauthenticated sockets locked out logins

**Found by.** Independent testing of requests (a model).

**Symptom.** With `max_connections=50`, 350 sockets that stalled in the handshake, and reconnected when closed, let at most 1 of 50 logins through.

**Cause.** At the socket limit, the node closed each new connection, so a free socket went to the client that reconnected fastest.

**Fix.** While handshakes hold the last sockets, the node accepts nothing, and new connections wait in the listen backlog in arrival order. Meanwhile it closes the handshakes whose client has paused for over 1 s. A handshake that waits for the node is left alone.

**Cost.** At the limit, a login waits instead of failing at once: up to 2 s for each full set of stalled sockets ahead of it, or 10 s if they keep sending.

**Test.** `test_login_succeeds_beside_unauthenticated_sockets`, and `test_login_storm.py` for clients that must not close each other's handshakes.
