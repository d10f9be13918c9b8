# `statement_timeout` did not end the wait for other sessions' wide reads

- **Found by:** A review of [the limit on wide reads](cursors-held-wide-rows.md) (a model), then reproduced.
- **Symptom:** On a slow disk, a cancelled or timed-out read of a wide row ended only after all earlier
  reads of wide rows on its thread.
- **Cause:** Those reads queue below the storage's interface, where the statement was unknown.
- **Fix:** A statement's reads pass their client, and its interruption removes them from the queue.
- **Left:** A read that the kernel has started is not interrupted, nor are the reads of a validation.
- **Cost:** None.
- **Test:** `test_statement_timeout_ends_wait_for_wide_read_of_other_session`.
