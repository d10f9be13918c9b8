# A removed node served stale reads

- **Found by:** Reading, then shown on three nodes.
- **Symptom:** A node that was removed without being stopped kept answering sessions with
  `quorate.allow_stale_reads`. Other sessions were refused from the first attempt.
- **Cause:** A removed node has the state `non_primary`, which permits those reads.
- **Fix:** A node that has applied its own removal serves no stale reads until it is synced again.
- **A missed removal:** A node that was paused or cut off never receives that entry. Its peers refuse its
  handshakes, and it now acts on that refusal in the same way, if that peer had accepted this process
  before. A peer that never did may only have missed the node's addition.
- **Wrong guess:** That this needs a new handshake. Every release already sends the refusal with its own
  status code.
- **Left:** Only a synced peer refuses a removed node. While the node reaches none, it cannot know, and
  acts as any node without a quorum.
- **Cost:** A configured node without a quorum also stops its stale reads, until it is synced again, if a
  peer restarts with a data directory and a configuration file that both lack the node.
- **Tests:** `tests/cluster/replication/test_removed_node_reads.py`; `RefusalIsARemovalNoticeOnlyAfterAnAcceptance`.
