# A login waits on a full disk (open)

**Found by.** Independent testing of requests (a model).

**Symptom.** On the only node of a cluster, a login waits 15 s once the disk is full.

**Cause.** A login waits for a barrier, which is a log write, so that it sees every acknowledged change of its role.

**Fix.** None yet. The barrier stays, because without it a disabled role could log in.

**Test.** `tests/regressions/test_delayed_logins.py`, an expected failure.
