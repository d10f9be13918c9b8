# A resumed backup looked complete before it had caught up

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** killed while it archived the commits since its first attempt, `backup` could not be repeated, and `restore` accepted the directory with 16 of 100 rows.
- **Cause:** the manifest was the only marker, and the archiver needs it before it starts.
- **Fix:** a resumption first writes `catch-up-incomplete`. `backup` and `archive` remove it once the archive is current, and until then `restore` needs an explicit target, which its error names.
- **Rejected:** keeping `progress` as that marker. Earlier releases could leave it beside the manifest of a complete backup.
- **Cost:** none. Earlier releases ignore the file.
- **Test:** `test_resumed_backup_is_incomplete_until_it_has_caught_up`.
