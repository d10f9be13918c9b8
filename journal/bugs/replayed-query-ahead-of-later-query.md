# A replayed query showed a commit that a later query lacked

- **Found by:** Independent checking of histories (a model), once in 293,895 transactions.
- **Symptom:** At `READ COMMITTED`, the first query of an implicit transaction showed one write of another transaction, and the second query lacked its other write.
- **Cause:** The first query had read a hot key, so the replay replaced its result. The second was retained, and certified only from the transaction's last snapshot, although it had read an earlier one.
- **Fix:** The result of a command of an earlier snapshot counts as received, so a replay must reproduce it.
- **Regression:** The first version replayed no such command. Independent testing (a model) showed 40001 for a replayable block that queried a row and then updated it.
- **Rejected, without code:** Dropping their accesses from the trace. Savepoints hold offsets into it, and confirmations read it.
- **Cost:** A transaction that reads a hot row, and writes it in a later snapshot, restarts on its node after a conflict. Twelve clients that sent both statements in one message committed 2,877 in 3 s, against 2,901 before (one run each, on a busy machine).
- **Tests:** `tests/cluster/transactions/test_read_committed_replay.py`.
