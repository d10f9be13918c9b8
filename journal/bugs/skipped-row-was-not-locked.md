# A row that a BEFORE trigger skipped was not locked

- **Found by:** Independent checking of histories (a model).
- **Symptom:** With a trigger that suppresses redundant updates, a `READ COMMITTED` block's update was skipped against a version that another block was replacing, and so was lost.
  A trigger that numbered versions under the row's lock committed duplicates.
- **Cause:** A statement locks the keys in its write buffer, and a skipped row is not there.
- **Fix:** The pipeline retains such a row, as it does for `ON CONFLICT DO UPDATE ... WHERE false`, in the mode of the skipped change.
- **Test:** `tests/cluster/locks/test_skipped_row_locks.py`.
