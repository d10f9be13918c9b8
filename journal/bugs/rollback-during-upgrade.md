# During an upgrade from 0.3.0, one rolled-back disk lost a commit

**Found by.** Independent testing of earlier leads (a model).

**Symptom.** Two of three nodes commit a row. One returns with an older disk, beside the third. They elected a sequencer without the row if either ran 0.3.0.

**Cause.** The node that counts applies the restart rule. Release 0.3.0 counts any majority, and upgraded nodes took its processes for confirmed.

**Fix.** An upgraded node confirms a process of 0.3.0 by the usual evidence, which heartbeats show: it durably holds a stable view that admits its boot. It reports a promise to such a node only once it sees a complete quorum of promises, and acknowledges only stable entries to it. Every majority that includes an upgraded node then satisfies the rule.

Seed 682 of the new scenario then showed a deposed sequencer of 0.3.0 that committed nothing, but counted the rolled-back node for its quorum and served stale reads. So an upgraded node that sees no quorum, or has just been paused (seed 2,765), reports a stalled disk to such nodes, the one reason for which they do not count it.

**Rejected.** Delaying the promise itself until the others have promised: two upgraded nodes would wait for each other. Withholding only the votes of unconfirmed nodes: the rolled-back node may be the old one.

**What remains, and why no fix is possible.** If nodes of 0.3.0 are a majority, the two sides can meet while every upgraded node is down. Only code of 0.3.0 runs then, and what an upgraded node has sent before is either on the rolled-back disk or was missed by the stale node. An upgraded node could only refuse to commit without every old node, which ends the tolerance of any failure and does not bind the old nodes' own commits. Spin shows the execution (`rollback_old_release_quorum`). A change of the nodes has [its own entry](node-change-during-upgrade.md).

**Cost.** While nodes of 0.3.0 remain, a bare quorum waits after one of them has restarted, even without a reboot, because they keep no runtime record. Such a node learns of a commit up to one network hop later, and needs the upgraded voters to see each other. An upgraded voter that has missed a change of the nodes counts with its older view, and may withhold its promise.

**Test.** `test_commit_survives_rollback_during_upgrade`, whose case `old_quorum` is an expected failure; the simulator's `upgrade-rollback`, with three planted bugs; `rollback_old_release_*` in Spin.
