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
- **Faults of that fix,** found by independent testing:

  | Symptom | Cause | Correction |
  |---|---|---|
  | A soft deletion beside `FOR KEY SHARE` wrote 6,108 log entries in 5 s, and ignored `lock_timeout` | The commit waited in the mode of the trigger's update, which that lock does not block | It waits in the stronger mode |
  | An upsert of 500 rows starved beside 20 short blocks | Its turn had only the blocked row | The turn has all unchanged rows, also for a batch |
  | An upsert of 50,000 rows waited, or got 40P01, for a row between its own | The claim has ranges beyond 16,384 rows | The origin keeps hashes of the rows, and cuts the other locked keys out of the ranges. A list of compatible requests would have needed a new field, and been wrong for a replay's rows |
  | A skipped assignment to a unique key passed `FOR KEY SHARE` | Every skipped update had the weaker mode | The assigned columns choose it. A generated key column does not count |
- **Tests:** `tests/cluster/locks/test_unchanged_row_locks.py`.
