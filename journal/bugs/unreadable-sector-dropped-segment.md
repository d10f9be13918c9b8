# One unreadable sector cost `recover` a whole segment

- **Found by** independent testing of the platform (a model).
- **Symptom:** with EIO in the last of 1,001 commits, `recover` kept none of them.
- **Cause:** the scan read 1 MiB at a time, and recovery took its error for a lost header.
- **Fix:** a read of the log that fails is repeated by the sector, and ends before the unreadable one. So recovery, and the reader of an archive, reach the same entry as with a wrong checksum.
- **Rejected:** ignoring an unreadable sector after the last frame, like an invalid one. The node would then append to a block that the kernel must read first. It counts as damage that loses no entry.
- **Cost:** none.
- **Test:** `test_recover_keeps_commits_before_unreadable_sector`.
