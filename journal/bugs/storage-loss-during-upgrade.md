# During an upgrade, a lost storage cost the vote and the log

**Found by.** A review of the fix for self-repair (a model).

**Symptom.** While another node ran an earlier release, an upgraded node without its `storage/` took a new incarnation.

**Cause.** The log's metadata held the stable view only from cluster version 3 on, so that earlier releases could read it. They refuse an upgraded data directory anyway.

**Fix.** The metadata always holds the view, from the node's first start on the new release.

**Cost.** None. A storage that is lost before that start still costs the vote, because nothing else records the configuration.

**Test.** `tests/regressions/test_storage_loss_during_upgrade.py`.
