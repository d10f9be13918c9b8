# `archive` wrote its output into the backup's manifest

- **Found by** independent testing of the platform (a model).
- **Symptom:** started with closed standard descriptors, `archive` exited with 0, and the backup could no longer be restored.
- **Cause:** the manifest received descriptor 1.
- **Fix:** the program opens `/dev/null` for each closed standard descriptor before anything else, which covers every command and the server.
- **Cost:** none.
- **Test:** `test_archive_without_standard_descriptors_keeps_backup`.
