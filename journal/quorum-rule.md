# The quorum rule

## Problem

A primary component needs a majority of the weight, so that two sides never both write. An
acknowledged commit must be on a majority of the nodes, so that it survives any minority's crash.
With unequal weights these differ.

## Options

| Rule | Counterexample |
|---|---|
| Majority of the previous view | 5 nodes shrink to 3, then 2. Those two commit, and are a minority whose disks hold the only copy. |
| Majority of the configured weight | Weights 5, 1, 1, 1, 1: the first node commits alone. |
| Majority of the configured nodes | The four light nodes write without a majority of the weight. |
| Both, against the configuration in the log | None found; chosen. |

The price is availability: with weights 5, 1, 1, 1, 1 the heavy node is in every quorum.

## Changing the configuration

"One node at a time" is not enough with weights, and joint consensus doubles every count. With at most
ten nodes there are 1,024 subsets, so the sequencer checks directly that no old quorum's complement is
a new quorum, and refuses the change otherwise. [The restart rule](restart-rule.md) later needed joint
consensus after all.

Adding a voter in one step deadlocks a one-node cluster: the entry needs both nodes to be stable, and
the new node may not count before an entry naming it is stable. Hence learners: a node joins with
weight 0, catches up, and gets its weight in a second change.

## Lost disks

A wiped node keeps its place in the denominator and leaves the numerator, so quorums still intersect
by name. The danger is two quorums that meet only in that node, once before and once after it forgot.
The entry that names the new incarnation must be stable without it, so every later election includes
another node that has this entry; the winner's log is at least as high, and therefore discards the old
incarnation's promise. Promises need not carry incarnation lists.

If every directory is restored at once there are no voters left. We considered letting any election
with all nodes present proceed. That is safe while a minority has forgotten, but with three old copies
and two lagging nodes it would lose commits silently. It is allowed only when *every* node is a
restored copy; any other loss of a majority waits for the explicit recovery command.

"A restarted node catches up before it votes" cannot be literal: if the sequencer dies during the
catch-up and the quorum needs that node, nobody can be elected. The node instead remembers the stable
sequence number that it found, and refuses any candidate below it. That is the protection that catching
up would have given.
