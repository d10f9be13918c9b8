# Self-repair discarded a vote and a log that the quorum needed

**Found by.** Independent testing of replication, storage and operations (models).

**Symptom.** One damaged block on a node that every quorum needs, or one each on two of three nodes, stopped the cluster for good. A commit that only those two held was lost.

**Cause.** A damaged or diverged storage was replaced by an empty one. The log then no longer continued it, so it was discarded, with the incarnation. The only guard was each node's own view of its peers' last heartbeats, and `verify` and a start had none.

**Fix.** No fault of the storage costs the log or the vote, so no node needs permission to repair itself. The log's metadata holds the stable view. A storage with a damaged block stays in use until a verified checkpoint replaces it, while the node logs and acknowledges. `verify` no longer takes a read error for a divergence. A permit ordered through the log was rejected: it could never repair a node that every quorum needs, nor cover a start. In the simulator, a first version waited 30 s for a donor that had lost its own storage; the donor is now chosen after the applier has stopped.

**Cost.** Cluster version 3 extends the metadata and the heartbeat; until the version rises, a storage that cannot be opened still costs the vote. One more metadata write per view. The only weighted node of a cluster does not replace a damaged block by itself.

**Test.** `tests/cluster/replication/test_self_repair_quorum.py`; the simulator's `storage-loss` scenario, with two planted bugs.
