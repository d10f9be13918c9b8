# Discarding an outdated, damaged storage freed no space

**Found by.** Independent review of the repair (a model).

**Symptom.** A damaged node that needed a snapshot for an evicted log discarded its data, and still had no room.

**Cause.** Every replacement of a damaged database kept its files in quarantine.

**Fix.** Only the installation of a checkpoint does. A discard deletes outdated data, as on any joiner.

**Cost.** None.

**Test.** `tests/cluster/storage/test_damage_repair.py`.
