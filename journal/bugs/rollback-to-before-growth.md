# A disk and configuration file from before the cluster grew forked it

**Found by.** Independent testing of earlier leads (a model).

**Symptom.** One node grew to three. Its host returned to an earlier snapshot, elected itself, refused its peers, and acknowledged writes beside them for ever.

**Cause.** A sole voter is exempt from the restart rule if its file names no other node, and the same snapshot reverts the file.

**Fix.** Every dial carries the position of the dialer's stable view, which also reaches a node that refuses the dialer. A sole voter holds every committed entry, so a view of its cluster that it lacks proves a rollback, and a stale or removed node cannot show one. It then loses its confirmation, its runtime record and its exemption, except towards a peer whose log reaches that view. Without a quorum it discovers the others, and catches up. An unconfirmed or restored sole voter also waits 2 s before its first election; peers dial every 250 ms.

**Rejected.** Admitting unknown nodes so as to hear their heartbeats: removed nodes would no longer be refused. Dropping the exemption towards every peer: a learner with the missing entries could then never repair the node.

**What remains, and why no fix is possible.** Take a cluster of one node whose host reboots, and the same node restored after a growth, with the others down or cut off. Disk, file, memory and all input are equal, so the node acts alike in both. In the first it must commit without an operator, so it does in the second. Only state outside the host could tell them apart. The same holds if the node has since been removed, so that nobody dials it. Spin shows the execution (`WITHOUT_CONTACT`).

**Cost.** A single node serves 2 s later after a reboot, a copy or a restore.

**Test.** `test_former_sole_voter_*`, of which the one without a contact is an expected failure, and `test_removed_node_does_not_stop_sole_voter`; the simulator's `sole-voter-old-file`, with two planted bugs; `sole_voter.pml`.
