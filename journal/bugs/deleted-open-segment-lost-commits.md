# A node stopped without a flush when its open log segment was deleted

- **Found by** independent testing of the storage (a model).
- **Symptom:** the only node exited within a second, and `recover` continued without the commits since the last flush, which had been in its memory.
- **Cause:** only the check of closed segments flushed before the stop. A write's sync and the check of paths, which notice the open segment, did not.
- **Fix:** one flush, where the process exits, after any fatal error but damage to the storage. The replica acknowledges nothing by then. It is skipped if the storage's own directory is gone or replaced, and abandoned after 60 s.
- **A wrong guess:** the first fix flushed only for two error codes. Independent testing (a model) deleted the files just before the spare segment was renamed, which gives a third.
- **Cost:** a node exits after the flush rather than at once.
- **Test:** `tests/cluster/storage/test_deleted_open_segment.py`.
