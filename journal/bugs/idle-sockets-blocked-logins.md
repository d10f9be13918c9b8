# Idle unauthenticated sockets locked out clients and health checks

**Found by.** Independent testing of the documented limits (a model).

**Symptom.** `max_connections` idle sockets on the SQL port refused every login, and 256 on the HTTP port every `/ready`.

**Cause.** Both servers counted any socket, and refused the newest.

**Fix.** `max_connections` counts authenticated sessions. While the sockets exceed it, one that has sent nothing for 1 s, or has not authenticated in 10 s, is closed. The HTTP server closes its oldest connection.

**Wrong guesses and failed attempts.** The first fix let each new socket close the oldest handshake. Independent testing of that change (a model) showed 1,500 reconnecting clients closing each other's handshakes, with no login in 8 s.

**Cost.** A host that opens hundreds of new sockets every second can still delay logins.

**Test.** `tests/cluster/security/test_unauthenticated_connections.py`.
