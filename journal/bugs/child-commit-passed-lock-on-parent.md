# A child's commit did not wait for the lock on its deleted parent

- **Found by** independent testing of SQL (a model); the second and third causes by reading the code.
- **Symptom.** A `READ COMMITTED` block deletes a parent, another transaction inserts a child, and both commit.
- **Cause.** The block does not certify its search for children, so every child's commit must wait for its lock. Before write locks, a missed wait only gave the block 40001. Three cases missed it:
  1. The read-set dropped a reference to a key in the write buffer, even if the write was rolled back. Such a key is certified, but not compared with locks. Compaction dropped it before the rollback, too.
  2. Beyond 256 KiB of references, only the parents' rows are compared with locks. A statement that deleted a row and reused its primary key locked that row as for an update.
  3. A statement that left `READ COMMITTED` while it ran, by storing a time zone's rules, neither locked nor listed its earlier parents. The read-set had them, but merges many into ranges.
- **Fix.** Only a write that is still in effect covers a reference, and compaction keeps references. A deleted row is locked `FOR UPDATE` even if its key is reused. A statement lists its parents at every level, until it locks them.
- **Not affected.** A replay takes references from the command trace, and a deferred check runs again at the commit.
- **Tests.** `tests/cluster/locks/test_parent_removal_locks.py`.
