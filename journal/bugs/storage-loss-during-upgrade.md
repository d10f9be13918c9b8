# During an upgrade, a lost storage cost the vote and the log

**Found by.** A review of the fix for self-repair (a model).

**Symptom.** While another node ran an earlier release, an upgraded node without its `storage/` took a new incarnation.

**Cause.** The log's metadata held the stable view only from cluster version 3 on, so that earlier releases could read it. They refuse an upgraded data directory anyway.

**Fix.** The metadata always holds the view, from the node's first start on the new release.

**Cost.** None. A storage that is lost before that start still costs the vote, because nothing else records the configuration.

**Test.** `tests/cluster/upgrades/test_storage_loss_during_upgrade.py`.

## An attempt at the remainder, undone

Commit 97f134b kept an intact log without a recorded view: a voter needs none, and a candidate took one from a snapshot. It passed the simulator and 20 randomized runs by independent testing (a model), but had two faults.

- A node without a view knows no `cluster_id`. Release 0.2.0 continues a backup's epochs, so a restored cluster can reach the epoch of a log from before the restore. The node then took that log for a prefix of the new one. In runs with equal epochs it stayed `catching_up`, and by reading it would later have applied the other cluster's entries. That is worse than a lost vote. `tests/cluster/replication/test_foreign_log.py` fails on that commit when the epochs coincide.
- A crash within 200 ms of the rise to cluster version 3 still cost the vote, because the metadata got the version before the view.

## A second attempt, undone

Commit d6cd0e0 kept that log only once a peer had confirmed its cluster: each of the two nodes had to have recorded the other's incarnation with entries. Otherwise the node quarantined the log. It passed the test suites. But in a simulator that was patched to drop the recorded view, 10 of 396 seeds of `storage-loss` stopped committing. No safety property failed, and the cause was not established. A mistake in that code could fork a cluster, so it was undone.

## Reading the quarantined log instead

A log of 0.3.0 has the view, so only an upgrade from 0.1.0 or 0.2.0 still costs the vote. That is right, because nothing proves the log's cluster. The commits need not be lost with the vote: `quorate recover --log` continues a survivor's data with that log. Equal positions prove nothing, as the first attempt showed, so the two must share a batch byte for byte, or the storage's last timestamp. The other log takes over at its first entry rather than at the survivor's last, which may belong to a deposed epoch.

## Finding the view in the log

The log's own view entries name its cluster, but a view that is later truncated must not count as stable, and those releases recorded no stable position. One thing proves stability: every release orders data only after it has applied the view that opens its epoch. So recovery takes the latest opening view that a data batch of its epoch follows. The node then has the same state as one that recorded that view, and keeps its log and its vote. Nothing in the protocol changes, unlike in the two attempts.

## Deriving the view at the log's base

A log within one epoch has no such opening. But its base is stable, and each view says where the configuration and every incarnation last changed. If the first retained view dates all of those at or before the base, the view at the base had the same nodes, weights and incarnations, whether or not the later one survives. It may lack a voter of the later one, but that node had already met the conditions for its vote. So recovery records a copy of the first view for the base.

A node's departure adds a view within 0.5 s. So the log has one after a stop of the nodes one by one, and whenever a peer has missed more than 0.5 s of its commits.

**Left.** A log without a view, as after a power loss, or one whose first view changes a node or a disk. Nothing in it or beside it names the configuration, so only a peer could; the two attempts above did that. The node then has no vote, so no quorum forms without its commits, and `recover --log` saves them.

**Test.** `tests/cluster/upgrades/test_vote_after_storage_loss.py`, with an expected failure for what is left.

**Two tests assumed a log without a view.** One failed always, because its restart left an epoch's opening in the log. The other, with the log of an earlier cluster, failed once on an overloaded host: the cluster did not become synced. An election during its load is the probable cause, since such a log names its own cluster and its node then stays out; the logs were lost. Both now load, at most eight times, until the retained log has no view, and the first then changes the configuration.
