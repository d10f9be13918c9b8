# During an upgrade from 0.3.0, a change of the nodes did not survive a rolled-back disk

**Found by.** A review of [the restart rule](../restart-rule.md) (a model), and shown by Spin.

**Symptom.** Below cluster version 4, a change of the nodes took one view entry. A quorum of the old nodes and one of the new could then share only the rolled-back node, and the second forgot the first one's commits.

**Cause.** Release 0.3.0 cannot read the views of a change in two steps, so upgraded sequencers did without them, even when only a lost node held the version back.

**Fix.** A change of any weight is refused while a reachable node runs 0.3.0. Otherwise its first view raises the version to 4, and it takes two steps. If an earlier release is the sequencer, the command refuses. Learners, sites and addresses still change in one step, because they affect no quorum.

| Rejected | Reason |
|---|---|
| Allowing one step if every new majority is an old one, as from three nodes to two | A later epoch can commit under the old nodes without the change, and a candidate that holds it then counts the new ones. Spin finds a lost commit (`rollback_two_of_three_nodes_in_one_step`) |
| Waiting for every remaining node to be upgraded | With two nodes lost for good, neither could be removed |
| Upgraded nodes requiring both quorums without a new view | A candidate of 0.3.0 counts only its own configuration, and a voter that lacks the change cannot see that it differs |

**Left, and why no fix is possible.** The command of an earlier release can ask a sequencer of that release. No upgraded code takes part in that decision, and by the last row above, upgraded voters cannot make it safe afterwards.

**Cost.** Weights cannot change in a mixed cluster. After a change, a node of 0.3.0 that was down must be upgraded before it returns.

**Test.** `tests/cluster/upgrades/test_node_changes_during_upgrade.py`, with an expected failure for what is left; `MixedClusterTest`. The simulator's `upgrade-rollback` now changes the configuration too, and has a planted bug for it.
