# The crash test of a large COPY failed on a busy machine

- **Found by** a run of the whole suite at a load average of 150.
- **Symptom:** `test_crash_leaves_no_rows` timed out while it waited for fewer than 100 stored keys. No row was visible.
- **Cause:** the test. Its kill usually falls between two batches. Within one, it leaves that staged commit's fragments, which expire after an hour, as the manual says.
- **Fix:** the rows must go first, which leaves fewer than 1,000 keys. The node then restarts with its clock two hours ahead, and the limit of 100 keys applies. A first version had only that second step; an independent check (a model) saw that it would accept a late removal of the rows.
- **Evidence:** with kills aimed at batches, 7 of 8 runs kept 47 to 243 keys. With the later clock, all 8 kept 11.
- **Wrong guesses:** the dead process's advisory lock was never released; but `pg_locks` was empty. One restart of the experiment then reported a missing log segment. Its second thread had forgotten the new process, so the teardown deleted the directory under it. 64 kills around the start of a segment all recovered.
