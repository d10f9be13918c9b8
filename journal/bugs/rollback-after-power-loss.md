# After a power loss and a peer's rollback, an acknowledged commit was truncated

**Found by.** Independent review of the fix for rollbacks (a model).

**Symptom.** Two of three nodes held a commit. One lost power within 2 s. The other was rolled back in place, and formed a quorum with the third. The first node then truncated the commit without an error. By reading, a snapshot also replaced a diverged log after 1,000 missed epochs, or if the rollback went back to before cluster version 3.

**Cause.** The record of the stable position was not synced, so the commit looked like an unacknowledged entry. The epoch history dropped its oldest epochs, and an empty one proved nothing.

**Fix.**

- Before a node applies entries, it syncs the record if the peers that have not acknowledged them, with any one other peer, are a quorum.
- A full history keeps the epochs around each absent node's last known entry, and marks the omitted ones. A stable prefix without a history diverges from one that has an opening within it.
- Entries that are removed before they are known to be stable are first copied to `log/truncated-*`, with a warning.

**What remains, and why.** Follower F submits a commit, sequencer S and F sync it, and F acknowledges it. S fails before F's acknowledgement arrives, F is rolled back, and F and the third node elect a sequencer. In a second execution, S and F fail before F has synced the entry, and nothing is rolled back. All three disks are equal in both. In the second, S must truncate the entry and rejoin, so it does in the first. Only a second round trip before each acknowledgement, in which S records that F holds the entry, would separate them. That would double the latency of commits, and was not built. The entry survives in `truncated-*`, which no command reads.

A cluster that has never reached version 3 records no history, so [a snapshot can still replace a diverged log](snapshot-replaces-diverged-log.md) there.

**Cost.** A third sync on the path of a commit that only a bare quorum holds: with a node down, and usually between distant sites. Clusters of one or two nodes never need it. No format version changes. A node of the first build of 0.3.0 that has missed over 500 epochs may take an omitted epoch for a divergence until it is upgraded.

**Tests.** `tests/cluster/replication/test_rollback_after_power_loss.py`, in which `test_rollback_of_origin_is_detected` is an expected failure; `tests/unit/group/epoch_history_test.cc`; the simulator's check of every acknowledged commit, with the planted bug `stable_position_is_not_synced`.
