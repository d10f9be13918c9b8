# A removed node served stale reads

- **Found by:** Reading, then shown on three nodes.
- **Symptom:** A node that was removed without being stopped kept answering sessions with
  `quorate.allow_stale_reads`. Other sessions were refused from the first attempt.
- **Cause:** A removed node has the state `non_primary`, which permits those reads.
- **Fix:** A node that has applied its own removal serves no stale reads until it is synced again.
- **Left:** A node that was paused or cut off during its removal never receives that entry, and acts as any
  node without a quorum. While cut off it cannot know. Afterwards its peers' refusal tells it, but only as
  error text; a typed refusal changes the handshake, and was not attempted.
- **Cost:** None.
- **Tests:** `tests/regressions/test_removed_node_reads.py`, with an expected failure for the remainder.
