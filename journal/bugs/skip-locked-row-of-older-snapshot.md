# SKIP LOCKED returned a row of an older snapshot

- **Found by:** independent testing of transactions (a model).
- **Symptom:** Two `SERIALIZABLE` workers completed the same job: 5 to 7 of 150 jobs, with six
  workers on three nodes.
- **Cause:** The search under `SKIP LOCKED` is not recorded. A later read of the same statement took
  an implicit lock and advanced the snapshot, which validates only recorded reads. The row's new
  version was then locked and certified, while its old values were returned.
- **Fix:** A statement that has read a row without recording it takes no implicit lock. The next
  statement can.
- **Cost:** Such a retry may lose once more on the other tables of that statement.
- **Tests:** `SecondAttemptTest.ImplicitLockDoesNotMoveTheSnapshotUnderASkipLockedRow`.
