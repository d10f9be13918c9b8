# A bulk insert of children passed `FOR UPDATE` on a parent

- **Found by:** Independent testing of locks (a model).
- **Symptom:** An insert that referenced 200,000 parents committed while one of them was locked.
- **Cause:** The sequencer checks references against locks one by one. A large read-set merges them
  into ranges, which are no longer marked as references, and the claim's list was cut off.
- **Fix:** Beyond 256 KiB of referenced keys, the commit first locks ranges that contain them, in the
  mode of `FOR KEY SHARE`. No format changes.
- **Cost:** Such a commit takes one more round trip. It also waits for `FOR UPDATE` on the rows between
  its parents, which can give 40P01. It delays such locks and deletions while it runs,
  and gets 40001 if the sequencer changes.
- **Tests:** `test_for_update_on_parent_excludes_bulk_insert_of_children`.
