# The descriptions of open blocks exceeded the memory budget

- **Found by:** Independent testing of portals (a model). No release has the bug.
- **Symptom:** 24 blocks that each described 250 wide unnamed statements took 320 to 860 MiB under a budget of
  256 MiB, and other clients' writes got 53200.
- **Cause:** [Keeping 256 descriptions](large-description-was-dropped.md) limited their count. Their bytes were
  charged to the pool for prepared statements, but a full pool refused only a long text. Column names were not counted.
- **Fix:** Describe charges the pool at once, and gets 53200 if the pool is full and the session's descriptions would
  grow beyond 32 KiB. A session's only description is admitted, as is a small one beside a few large ones.
- **Rejected:** Dropping descriptions, which stores wrong values.
- **Cost:** While that pool is full, a block cannot describe a second very wide statement.
- **Tests:** `tests/cluster/clients/test_description_limits.py`.
