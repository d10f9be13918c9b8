# Idle unauthenticated sockets locked out clients and health checks

**Found by.** Independent testing of the documented limits (a model).

**Symptom.** `max_connections` idle sockets on the SQL port refused every login, and 256 on the HTTP port every `/ready`.

**Cause.** Both servers counted any socket, and refused the newest.

**Fix.** `max_connections` counts authenticated sessions. When the sockets exceed it by 128, each new one closes the oldest that has not authenticated. The HTTP server closes its oldest connection.

**Cost.** A login beyond the limit is refused after its password exchange, not before. Enough new sockets during one login can still close it.

**Test.** `tests/regressions/test_unauthenticated_connections.py`.
