# Two gaps in the detection of a rollback in place

**Found by.** Independent review of the fix for rollbacks (a model).

**Symptom.** The last copy of a commit was still destroyed if its node was killed right after the commit, or had missed over 32 epochs and needed a snapshot.

**Cause.** The stable position was recorded only every 2 s, and the epoch history had a fixed length.

**Fix.** The applier writes the stable position, without a sync, before any client learns of a commit. The history grows to 1,000 epochs while a node is absent.

**Cost.** One unsynced write per applied group of batches. After a power loss, the record may still lag by 2 s.

**Test.** `tests/cluster/replication/test_last_commit_copy.py`, `tests/unit/group/epoch_history_test.cc`.
