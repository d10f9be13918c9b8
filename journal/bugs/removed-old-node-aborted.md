# Removing the last node of 0.4.0 raised the cluster version too early (partly open)

**Found by.** One promise run with `--upgrade-from`, in which `replace_node` removed the last node of 0.4.0.

**Symptom.** That node, which still ran, ended with an uncaught `DecodeError` for version 5. In a cluster of two, the removal then never became stable.

**Cause.** The first view of a change raised the version once the new nodes supported it. That view also needs a quorum of the previous nodes, and the old one could not read it.

**Fix.** The version does not rise while a view has previous nodes.

**Left.** The view that completes the change has the new version, and the removed node may still receive it. Independent testing (a model) repeated the abort, which needs a log write in flight. With four nodes and a failure of the sequencer, those that lack that view still need the removed node's vote, so commits stop until it restarts. Raising the version in a view of its own, once the change is stable, should end that; it was not tried, and the case has no test.

**Test.** `tests/cluster/upgrades/test_removal_of_earlier_release.py`.
