# A replayed query showed a commit that a later query lacked

- **Found by:** Independent checking of histories (a model), once in 293,895 transactions.
- **Symptom:** At `READ COMMITTED`, the first query of an implicit transaction showed one write of another transaction, and the second query lacked its other write.
- **Cause:** The first query had read a hot key, so the replay replaced its result. The second was retained, and certified only from the transaction's last snapshot, although it had read an earlier one.
- **Fix:** The trace marks the accesses of each snapshot that the level leaves. A result counts as received, so that a replay must reproduce it, if a retained command has such an access after it.
- **Two broader rules failed** independent testing (a model). Replaying no command of an earlier snapshot gave 40001 to a block that queried a row and then updated it. Counting every such result as received made a query, a lock and an update of one hot row 17 times slower across sites.
- **The trace alone missed** reads of the catalog and of sequences, as further testing showed. So a retained query of an earlier snapshot that names any relation counts too.
- **Open:** A search with `SKIP LOCKED`, and a query that reads the catalog only through a function, have expected failures. So does a read of a system table in the transaction's last snapshot, for which no fix was tried. Judging the level at a command's start did not fix the search. The second broader rule passed the finder's case of it, at the cost above. That testing also saw the symptom at `SERIALIZABLE`, for searches and sequences, whose reads no level certifies; that has no test.
- **Rejected, without code:** Dropping their accesses from the trace. Savepoints hold offsets into it, and confirmations read it.
- **Cost:** A transaction that queries a hot row and then other rows, and writes in a later snapshot, restarts on its node after a conflict, or gets 40001 in a block. With a `FOR SHARE` before the update, 24 clients in three sites committed 260 and 321 times in two runs, against 1,838 and 1,927 before.
- **Tests:** `tests/cluster/transactions/test_read_committed_replay.py`.
