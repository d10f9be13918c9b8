# Deferred foreign key checks ignored `statement_timeout`

- **Found by:** Independent testing of transactions (a model), as a lead without a test.
- **Symptom:** 400,000 checks ran for 0.58 s under a timeout of 50 ms, and blocked their thread.
- **Cause:** The loop over them had no interrupt check.
- **Fix:** Each check counts as a step of the statement.
- **Cost:** None.
- **Tests:** `test_statement_timeout_ends_deferred_checks`.
