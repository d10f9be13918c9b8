# SKIP LOCKED missed the previous holder's commit

- **Found by:** Independent checking of histories, and testing of the fixes (models).
- **Symptom:** At `READ COMMITTED`, a transaction locked or wrote a row, searched a queue with `SKIP LOCKED`, and committed a decision without the job that the row's previous holder had added.
- **Cause:** The search of `SKIP LOCKED` is recorded only under a lock. An implicit transaction leaves `READ COMMITTED` at its first write or row lock, and a block at a schema change.
  Its views then never counted as under a lock, and its writes wait for a holder only at the commit.
- **Fix after a lock:** In such a transaction, the commit certifies a search whose snapshot precedes a grant.
- **Fix after a write:** `DeferredWriteLocks` locks the written keys, the parents and the rows of running `BEFORE` triggers before the search, and the commit depends on those locks.
  If a key can have had a holder since the snapshot, the statement runs again. The search is certified only if that is impossible, or beyond the limit on locked keys.
  It is also certified if the request fails: a routine's handler must not catch the timeout of a write that precedes its block. Later searches do not repeat that wait.
  These locks are apart from the others, because a rollback to a savepoint between the write and the search must keep them.
- **After a lost lock:** In a block, a search that followed its lock's grant was in no read-set, so a row that another holder added during a failover went unnoticed.
  `ReadIntent::skipping_search` now records it with the block's queries. A transaction that has left the level does not take a lock from before a search again.
- **Failed attempt:** Certifying a routine's search after any unlocked write. The skipped rows belong to other workers, so six workers completed a quarter of their jobs, or got 40001 for 80% of them once a result had been sent.
  It also missed searches outside routines and in `BEFORE` triggers.
- **Rejected, without code:**
  - Running the transaction again with write locks: impossible after a sent result or a schema change, and every worker would draw its serial keys twice.
  - Certifying the search only if the commit has waited: a holder can come and go between the search and the commit.
- **Cost:** One round trip for a search that follows a write. Workers that all update one row before their search now take turns, as in PostgreSQL.
  In single runs of twelve workers on a busy host, they completed 86 implicit transactions in 2 s instead of 1,113, and plain blocks 171 to 268.
  Those that insert a row and then call a routine completed 525 instead of 127.
  A routine's search after an explicit lock is still certified: one that claimed three jobs made 1,399 calls in 6 s instead of 4,523.
- **Tests:** `test_skip_locked_after_writes.py` and `test_skip_locked_snapshots.py` in `tests/cluster/locks`.
