# Damage to the last log write looked like a torn tail

**Found by.** A review of the recorded limits, and independent testing of them (models).

**Symptom.** After a power loss and one flipped bit, a node forgot an acknowledged entry and still voted. The new epoch then truncated the only intact copy.

**Cause.** The sync marker became durable only with the next write.

**Fix.** The marker is synced before the write is acknowledged. One sync for both would not do: a marker without its batches would make a torn tail look like damage, and a quorum could then not restart after a power loss. The first reproduction reverted the marker's sector by hand, which no power loss can do any more; the test now shuts a real file system down.

**Cost.** Two `fdatasync` calls per log write instead of one, on the path of every commit. A disk whose syncs take over 0.35 s now counts as stalled.

**Test.** `tests/cluster/replication/test_last_commit_copy.py`; the simulator's `log-damage` scenario, with a planted bug.
