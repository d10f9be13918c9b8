# Copies of truncated entries ignored the disk's reserve

- **Found by** a review of the fix for rollbacks (a model).
- **Symptom:** up to 16 files `log/truncated-*` stayed while the node left the cluster for lack of space. The seventeenth deleted the oldest without a message.
- **Cause:** disk maintenance did not know these files.
- **Fix:** as the last step before the node stops writing its log, the oldest files of 1 MiB or more are deleted until there is room. A copy of that size does not take the log's reserve. Every deletion is logged with the path.
- **Changed after review:** the first version deleted them as soon as statements got 53100, which gave up a possible last copy too early.
- **Cost:** after a rollback in place, a full disk can delete the last copy of a large commit. Smaller files stay, because deleting them would free too little.
- **Test:** `test_large_copies_of_truncated_entries_give_way_on_a_full_disk`.
