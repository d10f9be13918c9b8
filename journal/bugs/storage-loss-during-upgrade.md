# During an upgrade, a lost storage cost the vote and the log

**Found by.** A review of the fix for self-repair (a model).

**Symptom.** While another node ran an earlier release, an upgraded node without its `storage/` took a new incarnation. After the first fix, it still did if the storage was lost before its first start on the new release. A cluster that needed its vote then stopped for good.

**Cause.** The log's metadata held the stable view only from cluster version 3 on, and earlier releases never wrote it. Recovery kept no log without a view.

**Fix.**

- The metadata always holds the view, from the node's first start on the new release.
- Without a recorded view, recovery keeps an intact log if the configuration file lists other nodes. The log's base is stable, and any later view entries are read. A voter needs no view, because candidates and sequencers count its promises and acknowledgements by their own.
- A candidate needs one. If a node knows neither a view nor a sequencer, it takes a snapshot from any reachable peer, and uses that snapshot's view.

**Wrong guess.** The first fix assumed that a node cannot vote without knowing the configuration. A first version of the second also applied at cluster version 3, where the simulator, altered to erase the recorded view, showed a false divergence. With that check excluded, 6,000 seeds of `storage-loss` passed.

**Left.** Independent testing of this fix (a model) killed such a node within 200 ms of the rise to cluster version 3. Its metadata then has that version but no view yet, so it gives up its vote as before. No fix was attempted; `test_crash_after_version_change_keeps_incarnation` is an expected failure.

**Cost.** That one start reads the whole retained log. Until the node has a view, it knows no `cluster_id`, and would join another cluster at its peers' addresses, as it did before.

**Test.** `tests/regressions/test_storage_loss_during_upgrade.py`.
