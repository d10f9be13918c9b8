# A replayed query showed a commit that a later query lacked

- **Found by:** Independent checking of histories (a model), once in 293,895 transactions.
- **Symptom:** At `READ COMMITTED`, the first query of an implicit transaction showed one write of another transaction, and the second query lacked its other write.
- **Cause:** The first query had read a hot key, so the replay replaced its result. The second was retained, and certified only from the transaction's last snapshot, although it had read an earlier one.
- **Fix:** The trace marks the accesses of each snapshot that the level leaves. A result counts as received, so that a replay must reproduce it, if a retained command has such an access after it.
- **Two broader rules failed** independent testing (a model). Replaying no command of an earlier snapshot gave 40001 to a block that queried a row and then updated it. Counting every such result as received made a query, a lock and an update of one hot row 17 times slower across sites.
- **The trace alone missed** reads of the catalog and of sequences, and searches with `SKIP LOCKED`. Counting each retained query of an earlier snapshot that names a relation left out searches, catalog functions and the last snapshot. Judging the level at a command's start did not fix the search. At `SERIALIZABLE`, 263 of 575 messages with a search mixed two snapshots.
- **Second fix:** Each such read marks its command in the trace. At `READ COMMITTED`, the results before a marked, retained command count as received. Above it, the replay is declined: requiring equal results would not do, because a replayed `INSERT ... SELECT` stores the later snapshot's values under the same row count. `nextval` marks nothing. Tracing the search's range instead would decline just as often on a busy queue, after a round trip.
- **Rejected, without code:** Dropping their accesses from the trace. Savepoints hold offsets into it, and confirmations read it.
- **Cost:** A transaction that queries a hot row and then other rows, and writes in a later snapshot, restarts on its node after a conflict, or gets 40001 in a block. With a `FOR SHARE` before the update, 24 clients in three sites committed 260 and 321 times in two runs, against 1,838 and 1,927 before.
- **Tests:** `tests/cluster/transactions/test_read_committed_replay.py`.
