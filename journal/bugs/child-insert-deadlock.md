# A child's commit deadlocks where PostgreSQL does not

- **Found by:** Independent testing of locks (a model).
- **Symptom:** One block locks parent 2 and inserts a child of parent 1. Another locks both parents in
  order. The first one's `COMMIT` gets 40P01; in PostgreSQL both succeed.
- **Cause:** A child takes no lock, so the second block gets parent 1, and the commit then waits for it.
- **Rejected, without code:**
  - `FOR KEY SHARE` at the insert, or before the block's next lock, trades this deadlock for a more
    common one. Two blocks that each insert a child and then lock its parent `FOR UPDATE` both
    commit today; on PostgreSQL 15, one got 40P01. It also costs a round trip for each insert.
  - A commit that passes the holder of the parent would add a child under `FOR UPDATE`.
  - Failing the other block instead still fails one.
- **Test:** `tests/cluster/locks/test_foreign_key_deadlocks.py`, an expected failure.

**Status in release 0.5.0:** the test passes, and is no longer an expected failure. The text above is from before that.
