# Copies of truncated entries ignored the disk's reserve

- **Found by** a review of the fix for rollbacks (a model).
- **Symptom:** up to 16 files `log/truncated-*` stayed while the node left the cluster for lack of space. The seventeenth deleted the oldest without a message.
- **Cause:** disk maintenance did not know these files.
- **Fix:** once the node has been unable to write its log for 5 s, the oldest files of 1 MiB or more are deleted until there is room. A copy of that size does not take the log's reserve. Every deletion is logged with the path.
- **Changed after review:** the first version deleted them as soon as statements got 53100, which gave up a possible last copy too early. The second used the free space that it had measured before it evicted the log, as independent testing (a model) showed. Sparing the copies only in a pass that evicts a segment still failed the test.
- **Cost:** after a rollback in place, a full disk can delete the last copy of a large commit. Smaller files stay, because deleting them would free too little.
- **Test:** `test_large_copies_of_truncated_entries_give_way_on_a_full_disk`, `test_log_is_evicted_before_copies_of_truncated_entries`.
