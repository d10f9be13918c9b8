# A backup that outlasted the log's retention could never be archived

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** `backup` succeeded, and `archive`, started at once, found its first entry evicted.
- **Cause:** only an archiver's request pinned the log, and no archiver can start before the backup ends.
- **Fix:** the source pins the log from the checkpoint on, until that backup's archiver takes over, or for an hour after the last chunk.
- **Cost:** after a backup without an archiver, its source keeps an hour of log, while disk space allows.
- **Test:** `test_log_is_kept_for_the_first_archiver_of_a_backup`.
