# `archive` deleted every segment after a missing one

- **Found by** independent testing of operations (a model).
- **Symptom:** started on an incomplete copy of a backup, it unlinked the later segments and cleared the damage mark. With the missing file back, `restore` succeeded with 256 of 800 rows.
- **Cause:** it repaired the archive as a node repairs its log, but without a quarantine, and before knowing whether any node still had those entries.
- **Fix:** it refuses a damaged archive, or one that does not start at its checkpoint. `restore` treats the latter as damaged too.
- **Cost:** a truncated archive is no longer refilled from the nodes.
- **Test:** `test_archive_keeps_segments_after_a_missing_one`.
