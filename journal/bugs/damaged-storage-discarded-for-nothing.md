# A damaged storage was discarded without making room

**Found by.** Independent review of the repair (a model).

**Symptom.** Without room for two copies, a node with one damaged block ended without storage.

**Cause.** Quarantine kept the discarded files.

**Fix.** The replacement starts only once the free space has been measured and a second copy fits, and never discards. Otherwise the node keeps serving and logs the manual step.

**Cost.** Such a node needs an operator, as it did before.

**Test.** `tests/cluster/storage/test_damage_repair.py`.
