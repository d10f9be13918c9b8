# setval skipped confirmations

- **Found by:** Independent testing of transactions, sessions and clients (models).
- **Symptom:** A transaction that had called `setval` committed a `nextval` from before another
  session's `setval`. A lagging node gave a false 22003. At `READ COMMITTED`, earlier queries were
  not confirmed. `SELECT setval(s, max(id)) FROM t` did nothing on a node that lacked the rows.
- **Cause:** `setval` removed the sequence from the certified reads, so as not to conflict with its
  own commit. It required certification only after its bounds check, confirmed only certified reads,
  and did all that only when it was called.
- **Fix:** The sequence stays certified, and a comparison of snapshots ignores the transaction's own
  entries. `setval` confirms every read. A plan that contains it counts as a write from its start.
- **Failed attempt:** Throwing a conflict when another `setval` intervened gave concurrent
  autocommit calls 40001. The entry is now just not ignored, so only a transaction with something to
  certify loses.
- **Cost:** Such a commit compares snapshots first. In a block, the statement takes one more round
  trip.
- **Tests:** `tests/cluster/transactions/test_setval_confirmation.py`, `RerunTest.SetvalThatAStale*` and
  `RerunTest.OwnSetval*`.
