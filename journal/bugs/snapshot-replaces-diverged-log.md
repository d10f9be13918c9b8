# Before cluster version 3, a snapshot can replace a diverged log

- **Found by** a review of the fix for rollbacks (a model), and since reproduced.
- **Symptom:** during an upgrade, two of three nodes hold a commit. One is rolled back in place, forms a quorum with the third, and both evict their logs. The node with the commit returns, takes a snapshot, and loses the commit without an error.
- **Cause:** views hold no epoch history before cluster version 3, and a sequencer of an earlier release cannot add one. Once the logs are evicted, no node knows where the returning node's last epoch ended.
- **Why no complete fix exists:** the peers have the same files whether that epoch ended before or after the returning node's last entry. Only refusing every such snapshot is safe, and then no node could return after a long absence during an upgrade.
- **Rejected, by reading:**
  - Comparing the snapshot's view with the own stable view proves a divergence only if no view followed. The returning node's heartbeats make the rolled-back node change its incarnation, which is a view.
  - That change of incarnation also follows a harmless rollback, and a second restart of the node hides it.
  - Keeping the replaced log in quarantine would hold up to `log_retention_size` for good after every such snapshot, and no command could read it without its storage.
- **Test:** `test_rollback_is_detected_during_upgrade[evicted_log]`, an expected failure.

**Status in release 0.5.0:** the test passes, and is no longer an expected failure. The text above is from before that.
