# After a rollback in place, the last copy of a commit was truncated

**Found by.** A review of the recorded limits, and independent testing of them (models).

**Symptom.** A rolled-back node and one that had been down formed a quorum. When the node with the commit returned, it truncated the commit, or all nodes stopped without an error.

**Cause.** After a restart, a node knew only its flushed entries to be stable, and it declined silently to truncate those. Epochs were compared by number alone, although the rolled-back node could promise one number twice.

**Fix.** The log's metadata records the stable position. Views list the last 32 epochs with their sequencers, and heartbeats carry that list. Nodes whose stable entries differ ignore each other, which also prevents a snapshot, and log the entries and the way out.

**Cost.** Cluster version 3; up to about 600 bytes per view. The record lags by up to 2 s, but is written at once when a member leaves. No node can prevent the rolled-back quorum from forming.

**Test.** `tests/cluster/replication/test_last_commit_copy.py`, `tests/unit/group/epoch_history_test.cc`.
