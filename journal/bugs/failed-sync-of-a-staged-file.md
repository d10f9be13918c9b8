# A failed sync of a staged snapshot file was ignored

**Found by.** Independent testing of replication (a model).

**Symptom.** After EIO, the node resumed the transfer, and might have installed bytes that only the page cache held.

**Cause.** Every staging error only ended that transfer.

**Fix.** The file is removed, and the node stops as after any failed write.

**Cost.** None.

**Test.** `tests/cluster/storage/test_damage_repair.py`.
