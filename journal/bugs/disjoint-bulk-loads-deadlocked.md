# Two bulk loads with disjoint rows deadlocked

- **Found by:** Independent testing of transaction blocks (a model). No release has the bug.
- **Symptom:** Each of two transactions deleted an unreferenced parent and inserted 50,000 children of other
  parents. When their commits overlapped, one got 40P01. A load also waited for `FOR UPDATE` on a parent
  that it did not reference.
- **Cause:** The [lock on the ranges of a load's parents](bulk-children-passed-parent-lock.md) included
  the rows between them, so each commit's removal waited for the other's lock.
- **Fix:** That lock is removed.
- **Rejected, by reasoning only:** A stronger mode for a load that removes rows would block every writer of
  the range, and would still deadlock two loads that each hold `FOR UPDATE` on an unreferenced parent.
- **Test:** `test_bulk_loads_that_delete_unreferenced_parents_commit`.
