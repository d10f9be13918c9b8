# A repeated `init` reported a cluster without a catalog as initialized

- **Found by** independent testing of the core's leads (a model).
- **Symptom:** after a killed `init`, one that began without a quorum ended with `already initialized`, and nobody could log in.
- **Cause:** a node that was not synced took any log entry as evidence of the catalog.
- **Fix:** only the transaction that would create the catalog gives that answer. Any other node answers that it is not synced, and the command retries.
- **Cost:** against a cluster without a quorum, `init` fails after 30 s instead of at once.
- **Test:** `tests/cluster/operations/test_interrupted_initialization.py`.
