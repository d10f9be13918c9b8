# One transaction's locks blocked unrelated work

- **Found by:** Independent testing of transactions and of the core (models), and a review of the
  documented limits.
- **Symptom:** A plain `SELECT` in a block waited without limit for another session's row lock. A
  retried report emptied a job queue for as long as one worker held one row. One session's locks
  filled the lock table for the whole cluster.
- **Cause:** An implicit lock's lifetime starts at its grant. While it waited behind an explicit
  lock, so did its transaction and every later request. The table had only cluster-wide limits.
- **Fix:** An implicit request is withdrawn once one lasting request has been first in its queue for
  a lifetime. A queue that moves is not limited, so a hot row's retries keep their order. Beyond its
  limits, the table has a reserve for sessions that hold little. From reading: a refused implicit
  lock no longer fails a stale read, and an advisory lock that a new epoch relists after its commit
  is released.
- **Cost:** A retry that scans a range may lose again while an explicit lock in it lasts. The
  table's complete report can reach 12 MiB.
- **Tests:** `tests/cluster/locks/test_implicit_lock_waits.py`, `LockTest.ReadOfARetry*`,
  `LockTest.TableLocksOver*` and `LockServiceTest.AdvisoryLockIsReleased*`.
