# Deleted wide rows were never reclaimed

- **Found by** independent testing of storage (a model).
- **Symptom:** after a `DELETE` of a table's few wide rows, over 99% of its bytes were dead, and the files kept their size.
- **Cause:** the merge policy priced each removal at the mean row size.
- **Fix:** every 10 s, storage looks up 16 rows, at equal distances in bytes, of up to 32 extents of the oldest runs in the newer runs, and merges a key range that is mostly hidden. That also covers a wide value that was replaced by a narrow one.
- **Cost:** up to about a thousand block reads per 10 s while new runs appear.
- **Tests:** `test_removed_data_is_reclaimed`, `CostTest.FewRemovedWideRowsAmongNarrowOnesAreReclaimed`.
