# An abandoned snapshot stayed on disk

- **Found by** independent testing of storage and of replication (models).
- **Symptom:** after a joiner had caught up from a log instead, `storage/staging` kept up to a whole copy of the data, also across restarts.
- **Cause:** only the next transfer removed it.
- **Fix:** storage removes an idle staged checkpoint once the applied position has reached its own, when it can never be installed.
- **Cost:** none.
- **Tests:** `test_abandoned_snapshot_is_removed`, `test_abandoned_snapshot_is_deleted`.
