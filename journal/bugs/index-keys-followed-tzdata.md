# Index keys depended on each host's `tzdata`

- **Found by** a review of the documented limits, and reproduced by independent testing (a model).
- **Symptom:** with other rules for a zone on one node, a unique index on `scanned_at AT TIME ZONE ...` accepted the same instant twice.
- **Cause:** every node computed entries from its own files.
- **Fix:** the first entry of an index that uses a zone stores that zone's TZif file beside the index, and all later entries are computed from it. A node whose own offsets differ plans no query with that index. Creating the index again, a rewrite or `TRUNCATE` adopts the current rules.
- **Rejected:** refusing writes on a mismatch, which makes a routine package update an outage.
- **Cost:** one read of 1 to 4 KB per such entry, and one short scan per planned expression index. Concurrent first writers of a zone conflict once. Released nodes ignore the stored rules, and an existing index stores them at its next write.
- **Test:** `test_unique_index_holds_with_different_tzdata`.
