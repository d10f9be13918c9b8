# Damage was not repaired after `node remove`

**Found by.** Independent testing of replication and operations (models).

**Symptom.** A node that had run since a removal failed the reads of a damaged block for ever.

**Cause.** It waited for every peer that it had ever known to be synced.

**Fix.** It considers only the nodes of the latest view.

**Cost.** None.

**Test.** `tests/cluster/storage/test_damage_repair.py`.
