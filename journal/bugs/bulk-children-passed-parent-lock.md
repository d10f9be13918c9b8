# A bulk insert of children passed `FOR UPDATE` on a parent

- **Found by:** Independent testing of locks (a model).
- **Symptom:** An insert that referenced 200,000 parents committed while one of them was locked.
- **Cause:** The sequencer checks references against locks one by one. A large read-set merges them
  into ranges, which are no longer marked as references, and the claim's list was cut off.
- **Failed attempt:** Beyond 256 KiB of referenced keys, the commit first locked ranges that contain them,
  in the mode of `FOR KEY SHARE`. That [caused deadlocks](disjoint-bulk-loads-deadlocked.md), and was removed.
- **Status:** Open. A fix needs the exact references of a large transaction, compared with the locks.
- **Tests:** `test_for_update_on_parent_excludes_bulk_insert_of_children`.
