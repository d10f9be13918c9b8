# The restart rule

## Problem

Five nodes: stop east, copy west's directory, commit a row, kill the rest, put the copy back in place,
and start east and west. On 0.3.0 a linearizable read then returned no row, and new writes were
acknowledged. We had called that unavoidable, because the disks of this execution equal those of one
without the commit. The proof assumed that those three nodes must elect a sequencer. They need not: if
they wait, central's longer log wins, which is correct in both executions.

The simulator hid the bug. `is_rollback_detectable` discarded exactly the rollbacks that break the
protocol, and two cluster tests required the forked quorum to serve.

## Options

| Option | Result |
|---|---|
| Sync the stable position before applying (0.3.0) | A third sync per commit, which only detects the fork afterwards |
| A second round trip before the acknowledgement | Also only detects |
| A restarted node never votes before it has rejoined, as in Viewstamped Replication | Safe, but no cluster restarts after a total power loss |
| A quorum counts only if the absent nodes plus any one unconfirmed node are no majority | Chosen. Survives one silent rollback, and costs a heartbeat flag |

The price is that a bare quorum with a restarted node waits. Nothing better exists without state outside
the disk: if two sets that may each commit share one node, that node's rollback is invisible.

## What the first prototype lacked

It had 80 lines, and took the simulator from 26 violations to none in 5,000 seeds. That proved less than
it seemed.

- **Configuration changes.** Four nodes a, b, u, d add e, and u, d, e commit the change and more. After
  u's rollback, a, b, u satisfy the rule in the old configuration. That every old quorum intersects
  every new one is not enough, because the intersection can be u. Checking against every adjacent
  configuration would make four nodes wait for all four. Requiring the old quorum only "until the entry
  is known to be stable" needs no format, but that knowledge lags, so after a power loss the nodes could
  wait for a node that was already removed. So a change is now joint consensus with two view entries,
  which [the quorum rule](quorum-rule.md) had rejected.
- **A late confirmation.** A deposed sequencer keeps the acknowledgement that an unconfirmed node sent in
  breach of a forgotten promise. When that node is confirmed in a later epoch, its heartbeat made the old
  acknowledgement count. A confirmation now covers only the promised epoch. Spin finds this
  (`WITHOUT_EPOCH_OF_CONFIRMATION`), but only after we let a member recount at any time.
- **The sole voter** was always exempt, so a rollback to before the cluster grew forked it. It now needs
  answers from the other nodes of its file. It sends that list in its heartbeats, because a learner with
  an old file could otherwise elect itself with that vote.
- **New incarnations** had to acknowledge in order not to be absent. After a power loss with one replaced
  disk, that is a whole snapshot of downtime. Their promise is now their answer.

A voter that is far behind must still catch up before it ends a wait. Its promise would do in practice,
but a paused candidate could still hold the forgotten promise, and safety may not depend on clocks.

## The runtime record

Without it, every `kill -9` in a bare quorum would need an operator.

| Question | Choice |
|---|---|
| Mapped file or `pwrite` | `pwrite`: 0.97 to 1.10 µs of processor time per log write in three runs of a million, with encoding and checksum. A mapping was not measured; a kill can tear a store to it, and it cannot report an error |
| Where to write it | Once per protocol step, before the applier and the network. Writing it with the other effects would let a node answer a client on its own unrecorded acknowledgement |
| Truncation | Lowers the position first. A record that stayed high would cost a restarted node its vote, and removing it would leave the node unconfirmed during every failover |
| Position | Epoch and sequence number: a disk from before a truncation can have the longer log |
| Default name | The node and a hash of `data_directory`. Names alone collide between two `quorate dev` clusters |
| Default parent | `/run/quorate`, else `/dev/shm/quorate-UID`. `/run` is no tmpfs in many containers. `XDG_RUNTIME_DIR` depends on how the process was started, and a record that is sometimes not updated is the dangerous case |

## Testing

We planted thirteen bugs in the rule and the record. Random faults found six of them in 1,200 seeds each,
and needed 299 seeds even for an election that ignores the rule. The scenario `targeted-rollback` scripts
the worst case and randomizes the rest. It found each of the other seven within 62 seeds.

Seed 12,736 of the mixed scenario then found a stall that joint consensus had introduced. If every
directory is copied in the middle of a change, the unanimous election makes voters only of the new
configuration, so the old one never has a quorum. That election now ends the change.

Two of 5,000 targeted seeds stalled for another reason. A new sequencer whose quorum was still catching
up kept handing its role to a node that reached no quorum, because the latency estimate infers unmeasured
routes. A handover for the mean latency now needs a working quorum, and a successor whose distance shows
no further unreachable node.
