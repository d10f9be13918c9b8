# An autocommit routine answered from before its lock

- **Found by:** Independent checking of histories (a model).
- **Symptom:** A function locked, and then set a sequence below the previous holder's rows, so a later insert got a duplicate. Others
  refused an order on a stale sum, or read a table that the holder had replaced.
- **Cause:** A linearizable snapshot, which every rerun has, spared `setval`, errors and commits without writes their validation.
  It includes the commits from before the statement, but not those from before a later grant. At `READ COMMITTED`, the validation after a grant omitted schema objects.
- **Fix:** The transaction records that a view has followed such a grant, which cancels those exemptions. `setval` first validates the reads under locks.
  A call that began at `READ COMMITTED`, or is a rerun, runs again with its locks, and so keeps its turn.
- **Cost:** Such a call compares its reads once on its node.
- **Test:** `tests/cluster/locks/test_autocommit_reads_under_locks.py`.
