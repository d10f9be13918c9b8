# Writes hung on nodes that reported `synced`

**Found by.** Independent testing of replication and recovery (models).

**Symptom.** With one follower's disk full and the other catching up, or one's applier stalled and the other down, writes waited without an error.

**Cause.** The sequencer counted any reachable voter towards a working quorum. Nothing became stable, so no node had lag.

**Fix.** A voter that lacks stable entries does not count once stability has stood still for 500 ms, and neither does a quorum whose lag stops the ordering for over 2 s. All nodes then become `non_primary`. A plain timeout on stability was rejected: one large row on a slow link would trigger it.

**Cost.** While the quorum depends on a node that needs over 2 s to catch up, reads are refused too, and locks are lost.

**Test.** `tests/cluster/clients/test_answered_requests.py`.
