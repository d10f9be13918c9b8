# A write in a COPY, a cursor or a query's setval scanned on without a quorum

- **Found by:** A review of the earlier fixes (a model).
- **Symptom:** `COPY (DELETE ...)`, the first `FETCH` of a `FOR UPDATE` cursor and a scan that ends in `setval` were
  refused only after their scans, not within 5 s.
- **Cause:** The session [enabled the check](sleeping-write-without-quorum.md) by the kind of the outer statement.
- **Fix:** The executor also enables it, whenever it runs a plan that writes, locks or contains `setval`.
- **Second fix:** Independent testing (a model) found the same delay for `nextval`, and for `setval` under
  `EXPLAIN ANALYZE`. They enable the check too.
- **Left:** A scan that ends in an advisory lock, which is no write, is refused only when it asks for the lock.
- **Cost:** None.
- **Test:** `test_indirect_write_is_refused_within_5_seconds`.
