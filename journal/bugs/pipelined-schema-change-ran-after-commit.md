# A pipeline's first schema change ran after the commit

- **Found by:** Independent testing of clients and of transactions (models).
- **Symptom:** After `ALTER ... TYPE ... USING` at the start of a pipeline, the later statements
  used the old type, and their rows were converted again. A failed validation or a timeout was
  reported although the other statements had committed.
- **Cause:** The first statement before a Sync counted as alone, so its scan was left for after the
  commit.
- **Fix:** If another statement follows, the session discards the pending change, which nobody else
  has seen, and runs it again inside the transaction, as in a Query message.
- **Rejected:** Waiting for the next message before running the change: a client that sends Flush
  before its Sync would lose online changes.
- **Failed attempt:** At first `CREATE INDEX` locked its table too, which independent testing of
  sessions (a model) found. It now builds a provisional index, as in a block.
- **Cost:** Any other such change locks its table, and must fit in the write-set limit. Send a Sync after it
  to keep it online.
- **Tests:** `PipelineTest` and `tests/cluster/schema/test_pipelined_schema_changes.py`.
