# A bulk insert of children passed `FOR UPDATE` on a parent

- **Found by:** Independent testing of locks (a model).
- **Symptom:** An insert that referenced 200,000 parents committed while one of them was locked.
- **Cause:** The sequencer checks references against locks one by one. A large read-set merges them
  into ranges, which are no longer marked as references, and the claim's list was cut off.
- **Failed attempt:** Beyond 256 KiB of referenced keys, the commit first locked ranges that contain them,
  in the mode of `FOR KEY SHARE`. That [caused deadlocks](disjoint-bulk-loads-deadlocked.md), and was removed.
- **Fix:** The origin keeps a hash of each referenced key. As for a staged commit's writes, it sends ranges
  and the lock requests that it has found compatible, and the sequencer rejects the commit for any other
  holder. The commit then waits only for a holder of one of its parents. No format changes.
- **Cost:** Up to 9 MiB for the hashes. After a second rejection, new locks within the ranges queue behind
  the commit. Beyond 900,000 parents, and against range locks, only the ranges are compared.
- **Tests:** The `bulk_insert_of_children` tests of `test_lock_coverage.py`.
