# Above READ COMMITTED, a write that leaves its row unchanged passes the row's holder

- **Found by:** Independent checking of histories (a model): 4 repeated invoice numbers in 3,147 commits.
- **Symptom:** A `READ COMMITTED` block holds a row `FOR UPDATE` and counts the invoices. At `SERIALIZABLE` or `REPEATABLE READ`, another
  transaction runs `ON CONFLICT DO UPDATE ... WHERE false` on that row, or a write that a trigger skips, and issues an invoice without waiting. Both commit one number.
- **Cause:** `record_unchanged_row` applied the [earlier fix](unchanged-row-passed-its-holder.md) only to a transaction that has been at `READ COMMITTED`.
- **Failed attempt:** Without that condition the expected failures pass, but the default level then takes real locks, for these rows and all its writes.
  Each transaction below runs a conditional upsert and inserts an event. The figures are the ranges of three runs of 2.5 s, on three local nodes of a busy host.

  | Workload | Before | With the attempt |
  |---|---|---|
  | One client, median latency | 1.4 ms | 2.9 to 3.5 ms |
  | Nine clients that leave one row unchanged, commits | 2,836 to 3,869 | 768 to 1,179 |
  | Nine clients that sometimes change it, commits | 1,586 to 3,500 | 631 to 1,024 |
  | The same in blocks, share with 40001 | 25 to 30% | 23 to 30% |
  | Six blocks that also take one advisory lock, before or after the upsert, share with 40P01 | None | 50 to 52% |

  In the last case, one block locks the row before it waits for the advisory lock, whose holder requests the row at its commit. PostgreSQL's
  lock order would deadlock too, but here these blocks commit today, and neither changes the row.
- **Rejected, without code:**
  - Locking only if the node knows of a holder: a lock can be granted between that check and the commit.
  - Listing the row among the claim's parents: that waits only for `FOR UPDATE`, not for `FOR NO KEY UPDATE`, `FOR SHARE` or a write.
  - Listing it among the rows whose unique keys change: the commit would also wait for `FOR KEY SHARE`, so for every `READ COMMITTED` writer of a child, and for implicit locks.
- **Fix:** From cluster version 6, the commit's `LockClaim` lists the unchanged rows, and the sequencer checks them against explicit holders only. It needs no round trip, and
  two such commits do not exclude each other. A replay adds the rows that only it leaves unchanged, and `ReferenceLocks` requests them before a later lock. They count as releases,
  or an early grant would let the next holder miss the commit. Implicit transactions at `READ COMMITTED` use the list too, which saves their request before the commit and lets them be replayed.
- **Cost:** A compiled request has no claim, so one that leaves a row unchanged runs again as an ordinary transaction. That was not measured.
- **Tests:** `tests/cluster/locks/test_unchanged_row_locks.py`.
