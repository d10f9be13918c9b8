# The end of a backup truncated a deleted table file that the node still read

- **Found by** independent testing of the repair of deleted files (a model).
- **Symptom:** after table files were deleted during a backup, scans got 58030 `is truncated`. A single node lost those rows.
- **Cause:** the checkpoint's hard link had become the file's last one, and removed files without a link are shrunk in steps.
- **Fix:** an open table file holds a shared `flock`, and a locked file is only unlinked.
- **Cost:** one system call per opened file, and two per removed one.
- **Test:** `test_backup_does_not_truncate_deleted_table_files`.
