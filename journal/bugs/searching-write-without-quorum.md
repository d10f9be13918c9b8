# A write that was still searching ran on without a quorum

- **Found by:** Independent testing of requests (a model).
- **Symptom:** `INSERT ... SELECT count(*)`, or a resend that skipped every row, ran until its
  `statement_timeout` after the quorum was lost.
- **Cause:** The node's state was checked only when a row was written.
- **Fix:** A write statement's interrupt checks look at it too.
- **Cost:** None.
- **Tests:** `test_running_write_that_adds_no_row_is_refused_without_quorum`.
