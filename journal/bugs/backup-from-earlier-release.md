# A backup from a node of an earlier release could not be restored

**Found by.** A review of the fix for unverified backups (a model).

**Symptom.** `backup` succeeded on a damaged file, and `restore` refused the result.

**Cause.** Only the source verified the files, and earlier releases do not.

**Fix.** Below cluster version 3, `backup` verifies each received file as `restore` does, before it writes the manifest.

The first version of the fix checked only table files, and independent testing got a damaged `MANIFEST` of release 0.1.0 past it. Such a checkpoint is now opened as a whole.

**Cost.** Such a backup writes each file a second time. It needs room for the largest one, or from release 0.1.0 for a second copy of all.

**Test.** `tests/cluster/upgrades/test_backups_during_upgrade.py`.
