# A stale damage marker made a start report false damage

**Found by.** Independent testing of recovery (a model).

**Symptom.** After a read error, `DROP TABLE` and a later kill during a flush, the only node refused to start.

**Cause.** The marker named a file that no longer existed. The start then verified all files, including the flush's incomplete one.

**Fix.** A start verifies only the file that the marker names.

**Cost.** None: a later read of another damaged block writes a new marker.

**Test.** `tests/cluster/storage/test_damage_repair.py`.
