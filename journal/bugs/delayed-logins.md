# Logins wait behind reconnecting sockets, or a full disk (open)

**Found by.** Independent testing of requests (a model).

**Symptom.** Over 256 sockets beyond `max_connections` that stall in the handshake, and reconnect when closed, keep logins out. On the only node of a cluster, a login waits 15 s once the disk is full.

**Cause.** A closed socket's place goes to whoever connects next. A login waits for a barrier, which is a log write, so that it sees every acknowledged change of its role.

**Fix.** None yet. The barrier stays, because without it a disabled role could log in.

**Test.** `tests/regressions/test_delayed_logins.py`, expected failures.
