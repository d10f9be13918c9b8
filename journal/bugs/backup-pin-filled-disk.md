# A backup's log pin took the space of temporary files

- **Found by** independent testing of the fix that added that pin (a model).
- **Symptom:** for an hour after a backup without an archiver, the log grew until queries that spill got 53100.
- **Cause:** the pin held down to 1 GiB of free space, like that of a running archiver.
- **Fix:** until an archiver claims it, it yields where the retention does, at 3 GiB. A pin whose entry is evicted no longer counts.
- **Cost:** on a nearly full disk, such a backup cannot be archived.
- **Test:** `DiskMaintenanceTest.PinOfABackupYieldsWithTheRetention`.
