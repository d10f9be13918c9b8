# The promise run never checked its `FOR UPDATE` mutex

**Found by.** A review of the promise checks (a model), on the unreleased tree in commit 3f28fe8.

**Symptom.** Every holder of the row lock left as if a `try` lock had failed.

**Cause.** The statement returns the key 0, and the client compared the result with `[(False,)]`, which Python considers equal.

**Fix.** The client tests for `False` by identity.

**Cost.** None.

**Test.** `check_mutexes` now reports a blocking lock that was neither acquired nor refused.
