# Nodes aborted once they had known 33 node names

**Found by.** Independent testing of replication and operations (models).

**Symptom.** After 31 nodes had been added and removed, every node failed an assertion when it next left `synced`.

**Cause.** A node that is not synced admits former nodes too, and that list never shrank, while the transport takes 32 peers.

**Fix.** The list drops the nodes that were configured longest ago.

**Cost.** None.

**Test.** `tests/cluster/replication/test_node_name_count.py`.
