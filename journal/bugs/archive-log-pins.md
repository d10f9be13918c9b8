# An archiver lost its log pin to another, or pinned the log for ever

- **Found by** independent testing of operations (a model).
- **Symptom:** with two archives, one archiver that paused for seconds found its next entry evicted. An archiver that kept failing with "take a new backup" stopped all eviction.
- **Cause:** a node had one pin, which every request overwrote, even a request for an evicted entry.
- **Fix:** one pin per archive, removed when the node cannot continue that archive.
- **Cost:** none.
- **Tests:** `test_log_is_kept_for_each_archiver`, `test_failed_archiver_does_not_prevent_log_eviction`.
