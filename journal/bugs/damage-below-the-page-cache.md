# Damage that the page cache hid was never repaired

**Found by.** Independent review of the repair (a model).

**Symptom.** `verify` found a damaged block and restarted the node each time, but the start found the file intact.

**Cause.** `verify` reads the disk, while the start read the cache.

**Fix.** The start drops the file from the cache first.

**Cost.** None.

**Test.** `tests/cluster/storage/test_damage_repair.py`.
