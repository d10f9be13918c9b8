# An autocommit function's SKIP LOCKED missed the previous holder's commit

- **Found by:** Independent checking of histories (a model).
- **Symptom:** At `READ COMMITTED`, a function locked a row, searched a queue with `SKIP LOCKED`, and committed a decision without the job that the row's previous holder had added.
- **Cause:** The search of `SKIP LOCKED` is recorded only under a lock. An implicit transaction leaves `READ COMMITTED` at its first write or row lock, and its views then never counted as under one.
- **Fix:** In a transaction that has left that level, a view counts if its snapshot precedes a grant, or if it follows a write of its statement. The commit certifies the search.
- **Missed at first:** The write, which takes no lock there, but waits for the holder at the commit. Independent testing of the fix (a model) found it.
  The same held for the write of an earlier statement of an implicit transaction.
- **After a lost lock:** In a block, a search that followed its lock's grant was in no read-set, so a row that another holder added during a failover went unnoticed.
  `ReadIntent::skipping_search` now records it with the block's queries. A worker that has searched while it held a lock can therefore get 40001 after a failover.
- **Cost:** Such a call runs again if another worker changes the part of the queue that it has searched. In single runs of nine workers on a busy host, a function that wrote and then claimed a job
  made 2,368 calls in 6 s instead of 8,106, and one that claimed three jobs 1,399 instead of 4,523. None failed.
- **Test:** `test_autocommit_function_sees_job_of_lock_holder`.

**Open.** Further independent testing (a model) showed that a search outside a routine still misses the holder after an earlier statement's unlocked write. It also showed the price of certifying a routine's search there: six workers completed a quarter of their jobs, or got 40001 for 80% of them once a result had been sent. The certification stays, because the wrong decision was worse. Running such a transaction again with write locks may fix both, and has not been tried. Both have expected failures.
