# Merges kept a snapshot's expiring rows only by accident

- **Found by** a review of the storage interface (a model).
- **Symptom:** none in a node. Of two snapshots of one flush, the earlier would lose the rows that had expired for the later. The flusher happens to take only one.
- **Cause:** both shared the layout that merges replace.
- **Fix:** a snapshot with a later expiry state starts a new shared layout.
- **Cost:** none.
- **Test:** `CostTest.MergeKeepsTheExpiredRowsOfAnEarlierSnapshotOfTheSameFlush`.
