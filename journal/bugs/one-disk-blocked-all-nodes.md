# One node's full or stalled disk blocked larger writes on all nodes

- **Found by** independent testing of storage, and a review of the manual (models).
- **Symptoms:** (a) a node whose flush had no space, or hung, stayed `synced` at pressure 1, so every write of 2 KiB waited everywhere. (b) `TRUNCATE` freed nothing there. (c) That node could not stop, and so never discarded its data. (d) Under an open snapshot, merges took the disk below the log's limit, and the node refused all clients.
- **Causes:** (a) any member's pressure counted in full. (b) Tables were flushed one at a time, so the discard waited behind the rows that it removed. (c) The stop joined the applier, which waited for that flush. (d) Merges assumed that a step frees its input.
- **Fixes:** (a) nodes that the quorum does not need count as at most 0.9. (b) After a full disk, a flush includes the later tables through the last discard. (c) A stopping node makes that flush fail. (d) Merges keep twice the reserve while replaced files are retained.
- **Cost:** until the stalled node's memory tables fill and it leaves, bulk writes get 1 MiB/s per node. A minority that cannot absorb that rate now leaves `synced`.
- **Tests:** `tests/cluster/storage/test_disk_isolation.py`, `DiskStorageTest.LaterDiscardLetsAFlushFitAFullDisk`, `ClusterLoadTest.OnlyANodeThatTheQuorumNeedsStopsBulkWrites`.
