# A node that missed a node change never formed a quorum

**Found by.** Independent testing of replication and recovery (models).

**Symptom.** A node that was cut off during `node add` or a change of `peer_address` refused the new node, or dialed the old address, for ever.

**Cause.** The entry that names the change could only arrive over the link that it enables.

**Fix.** The handshake announces each node's own address. A node with data that has had no quorum for 2 s admits any node with a certificate of the cluster, and also dials a silent peer at its announced address. Votes are still counted only against the log's configuration.

**Cost.** Both ends must support cluster version 3. A node without a quorum admits a removed node's certificate even after a restart.

**Test.** `tests/cluster/replication/test_missed_node_changes.py`.
