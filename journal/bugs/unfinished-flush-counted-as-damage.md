# A crash during a flush, followed by the loss of the log, condemned an intact storage

- **Found by** independent testing of the core (a model).
- **Symptom:** the node quarantined all of its data. On the only node, `recover` refused without `--salvage`.
- **Cause:** a table file that the manifest lacks, and whose rows the log cannot restore, counts as evidence of an outdated manifest. Only `recover` excused it, and only for a damaged log, not for an empty or rolled-back one.
- **Fix:** the start and `recover` share one rule. If the storage is otherwise intact, and no intact log starts after its position, it opens at that position, and the unlisted files move to quarantine. The only node still refuses to start, because it has lost commits.
- **Test:** `tests/cluster/storage/test_replaced_log_disks.py`.
