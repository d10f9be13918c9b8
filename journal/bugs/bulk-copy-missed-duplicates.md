# A large COPY missed or masked a duplicate key

- **Found by:** Independent testing of tables (a model).
- **Symptom:** After row 16,384, a row whose `ttl_column` was overdue could repeat a live key without 23505. A later key that was
  too long gave 54000 instead of the duplicate's 23505.
- **Cause:** The background threads dropped an expired row before any check of its keys. The earlier rows were checked only after an
  `SqlError` of a class that starts with 2, and a key's length is reported by another exception.
- **Fix:** The unique keys of an expired row are sorted with the others, marked by `expired_put_expiry`. They can be duplicates, cause none, and
  are removed after the check. Every error of a record follows the check of the earlier rows, and has its line.
- **Cost:** Expired rows take temporary space until the check. They still do not count toward the limit on a transaction's size.
- **Test:** `tests/cluster/transactions/test_copy_duplicates.py`.
