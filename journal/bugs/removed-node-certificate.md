# What a removed node's certificate can do

Found by reading the manual (a model): one page refused every node outside the configuration, and another admitted any certificate after 2 s without a quorum.

**On the real programs.** Of three nodes, one is stopped and removed, and a second is killed. The removed node starts again, with its old directory or an empty one. With the survivor it is a majority of the configuration that it knows. The survivor links to it, whether it has restarted or not. Neither becomes `synced`, the removed node receives no later entry, and the survivor closes the link once its quorum is back.

**Why.** Votes count only against the configuration in a node's own log, and requests for entries, snapshots, barriers and commits are checked against it too.

**Why the link stays.** A node that [missed a change](missed-node-change.md) cannot tell a removed node from one that was added again under the same name, and its only path to a quorum may be that node. Views do not record removed names either. A modified program with a leaked key is outside the fault model; the remedy is to replace the authority.

**Why no fix is possible.** Take a node that applies the removal and is then cut off. In one execution nothing else happens. In the other, the removed node is added again with its old certificate, the first node is not told, and later reaches a quorum only through that node. Its disk and the handshake are equal in both, and in the second it must link. Only a rule that a certificate never returns would tell them apart, which is a revocation list, and it would not help a node that has missed the removal too.

**Test.** `test_removed_node_completes_no_quorum_and_reads_nothing`, which passed without a change of the product.

**Open.** `test_node_without_quorum_refuses_certificate_of_removed_node` is an expected failure for the link itself.
