# IF NOT EXISTS acknowledged an index that was then removed

- **Found by** independent testing of migrations (a model).
- **Symptom.** `CREATE UNIQUE INDEX IF NOT EXISTS` succeeded at once beside another session's online build of that name. If the build then failed or was cancelled, there was no index, and duplicates committed. Otherwise `ON CONFLICT` got 42P10 until it ended.
- **Cause.** The statement tested only the name.
- **Fix.** Every `IF NOT EXISTS` that finds a pending index waits for its outcome, after its own empty commit, and gets 40001 if the index is removed. A block gets 55P03. The other statements that skip their work do not trust pending state: `SET NOT NULL` and `VALIDATE CONSTRAINT` scan, and `ADD COLUMN IF NOT EXISTS` gets 55P03.
- **Rejected.** Waiting inside the transaction: a statement that is run again, or a block, can hold locks that the build needs.
- **Cost.** The second statement takes as long as the build. `statement_timeout` and cancellation end its wait without affecting the build.
- **Test.** `tests/cluster/schema/test_pending_index_names.py`.
