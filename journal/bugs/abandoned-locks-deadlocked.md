# A lock of an ended transaction deadlocked with the session's next one

- **Found by** independent testing of failovers (a model): `READ COMMITTED` blocks that use rows in one order got 40P01 at their first row, 4 times in 411 faults.
- **Cause:** a node that is not synced refuses releases, and one that leaves the primary component abandons its requests without any. They stayed in the sequencer's table until the node had received a complete report and released them, two round trips after it became synced. A session is one owner, so its next request closed a cycle through its old lock. The other block in that cycle could get the error too.
- **Fix:** `LockClient` remembers those requests until a release is applied. It submits that release before each new request of the same owner, and before the listing. The sequencer orders a node's submissions as they were made.
- **Cost:** one more log entry for each such request, during the first round trip after the node becomes synced. No format changes.
- **Rejected:** a new owner for each transaction. The node's copy of the table would show a session's released locks as those of another, and `SKIP LOCKED` would skip their rows.
- **Checked** on three nodes with 12 sessions, and pauses of two or three nodes for over 2 s: 15 errors in 68 faults before, and none in 75 after, nor in 95 mixed pauses and kills. On the old code, 103 kills and short pauses of one node gave none.
- **Exclusion** was not affected: the old lock kept others out, and a commit names the requests that it requires.
- **Found by reading:** a waiting reference is queued again if its commit survives an epoch but the following report does not. If it was granted before the session had processed the commit's outcome, nothing released it until the next complete report. `forget_lock()` now releases it.
- **Remains, by reading:** the old order is possible if the node becomes synced between the refusal of a release and a request that was submitted at the same instant. It is also possible for a transaction's advisory lock, if the commit survives an epoch but the entry that removes the stored lock does not. Neither was observed.
- **Tests:** `LockServiceTest.LockOfAnEndedTransactionCausesNoDeadlock` and `RequeuedRequestIsReleasedIfItsCommitOutlivesItsRelease`. The planted bug `keep_orphaned_locks` now disables both releases of a listing, because the new one hides the lack of the other.
