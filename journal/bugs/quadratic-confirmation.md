# A block of writes that found no row took quadratic time

- **Found by:** Independent testing of writes (a model).
- **Symptom:** Each skipped or missing row took longer than the last.
- **Cause:** Its confirmation compared all reads and written keys of the block in two snapshots.
- **Fix:** After 64 confirmations, one covers only the statement's own reads and the schema objects.
  The commit certifies the rest.
- **Left:** A statement that reads a row of its own block still confirms everything, because that row
  may derive from any earlier read. So does an error.
- **Cost:** A long block can learn of a stale earlier read only at `COMMIT`.
- **Test:** `tests/cluster/transactions/test_confirmation_time.py`.
