# LOCK TABLE had two holders after a committed TRUNCATE

- **Found by:** Independent testing of locks (a model).
- **Symptom:** A session whose snapshot preceded another's `TRUNCATE` got `LOCK TABLE` beside a
  current holder. It learned that only at a later statement.
- **Cause:** The lock covered only the key range of the table's storage, which `TRUNCATE` replaces.
- **Fix:** A table lock also includes a key made from the table's OID. A lock whose table has
  changed by its grant gets 40001 at once, since it would not exclude writers.
- **Cost:** None.
- **Tests:** `LockTest.TableLockHasOneHolderAcrossATruncate` and `LockTest.LockOfATruncated*`.
