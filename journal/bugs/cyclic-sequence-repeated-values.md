# A sequence that became cyclic repeated values before it wrapped

- **Found by:** Independent testing of sequence changes (a model).
- **Symptom:** After `BEGIN; SELECT nextval('s'); ALTER SEQUENCE s CYCLE`, the values that others drew
  before the commit were returned again.
- **Cause:** The change copies the counter. The transaction's own reservation is newer than its
  snapshot, so the copy was read outside the transaction, without certification.
- **Fix:** The counter and the latest `setval` are certified, except against the commit that was copied.
- **Cost:** Such a transaction gets 40001 if a node reserves values between its `ALTER SEQUENCE` and its commit.
- **Tests:** `tests/cluster/schema/test_concurrent_sequence_changes.py`.
