# Blocks that used rows in one order got 40P01

- **Found by:** Independent testing of isolation, certification and routines (models).
- **Symptom:** Deadlocks that PostgreSQL does not have, even between a one-row `DELETE` and an upsert. A migration also got 40001 for the
  rows of the block for which its `ALTER TABLE` had waited.
- **Tests:** `tests/cluster/locks/test_lock_order.py`. `test_lock_order_limits.py` has the expected failures beyond the limits.

| A statement waited while it held | Fix |
|---|---|
| The locks of an earlier run, which the new run needed later or not at all | `HeldLocks` records which inherited keys the run has used. Before a wait, the others are released, and the keys of the waiting request are requested again with it |
| Its own keys, for the block that had removed a conflicting key | That wait follows the end of the run, and its locks |
| A trigger's or function's lock, for the rows that it had written before | `lock_due_writes` precedes every other lock. The row of a running `BEFORE` trigger counts as written |
| Above `READ COMMITTED`, an explicit lock, at its commit, for an earlier write | `ReferenceLocks` requests the written keys with the parents |

The wait of a schema change now asks for a later snapshot, as other locks do.

No message has changed. The sequencer releases only whole requests, so a partly used one is requested again without its unused keys, and then released.

- **Rejected, without code:**
  - Releasing after the deadlock. The request that fails may be the other block's.
  - Releasing whenever `no_wait` fails. The waiters for a busy row also ask for its next unique key, so each holder would return to the end of the queue.
  - Keeping a trigger's lock first, and releasing it when the write has to wait. The two locks would take turns being released.
- **Failed attempts:** A stress run still deadlocked, for three reasons. A request queued briefly behind a waiter that did not wait for its owner. The sequencer ended a
  reference where it could have ended an implicit lock. And a retry released the references that preceded its inherited lock.
- **Missed at first:** With 32 KiB of written keys for each block, a few hundred open blocks filled the cluster's lock table, and their own locks got 53200. Independent testing of the fix (a model) found that.
  The allowance is now smaller, and shrinks as the table fills.
- **Missed at first:** A routine that wrote, ran `SET lock_timeout` and then took a lock got 55P03 for the write, which 0.4.0 let wait. Independent testing (a model) found that.
  `set_setting` now locks the earlier writes before it enables or shortens the timeout, which covers `set_config` too.
  An implicit transaction that has left the level at its write still requests that write's key with its next row lock; `test_later_lock_timeouts.py` has the expected failure.
- **Cost:** A statement that writes and then locks takes one more round trip each time, up to 1,024. So does a retry that needs a key for which others queue.
  Above `READ COMMITTED`, a row that a block has written before a lock now makes `FOR UPDATE` wait, as in PostgreSQL.
