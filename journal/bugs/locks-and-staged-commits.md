# Large commits waited for unrelated locks, and passed some related ones

- **Found by:** Independent testing of storage and of transactions (models), and a review of the
  documented limits.
- **Symptom:** A commit over 2 MiB waited for row locks in other tables, starved beside a job queue,
  and got false deadlocks. It deleted a row that was held `FOR KEY SHARE`. At `READ COMMITTED`, `FOR
  UPDATE` on a parent did not exclude a new child.
- **Cause:** The sequencer checked the span of each staged block, which can cross tables, as if it
  had only updates. The origin waited without comparing the lock with its keys. References were not
  held against locks.
- **Fix:** Spans are checked as removals. After a `locked` verdict, the origin compares its copy of
  the lock table with its exact writes, waits only for a real conflict, and resubmits with a finer
  cover and the requests to ignore. If that fails too, it queues a request over the cover without
  waiting for it, so that no new lock gets in. A reference is checked as `FOR KEY SHARE` against
  explicit locks.
- **Failed attempts:** Independent testing of locks (a model) found two. Checking every staged
  commit as removals made an origin of the previous release resubmit in a loop, so only the new
  claim asks for that. A reference to a unique column named only its index entry; certifying the parent's row too made large loads conflict
  with every update of the parents, so the claim now names that row for the lock check alone.
- **Cost:** A new claim format, from cluster version 3; below it a staged commit still waits for
  every lock in its spans. New children wait for `FOR UPDATE` on their parent, as in PostgreSQL.
  References beyond about 384 KiB merge into ranges, which are not held against locks.
  A child's commit can complete a deadlock that PostgreSQL's earlier lock would have avoided.
- **Tests:** `tests/cluster/locks/test_staged_commit_locks.py`, `test_lock_coverage.py`,
  `LockTest.NewChild*` and `LockTest.StagedCommit*`.
