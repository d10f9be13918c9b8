# FETCH from a held cursor crashed the node after a read-only transaction

- **Found by:** Independent testing of applications (a model), and by reading. No release has the bug.
- **Symptom:** `BEGIN READ ONLY`, `DECLARE ... WITH HOLD`, `COMMIT` and `FETCH` ended the process.
- **Cause:** The [exemption for read-only blocks](read-only-cursor-block-starved.md) used the transaction's locks.
  A held cursor opens no transaction, and the read-only flag was still that of the previous one.
- **Fix:** Only a cursor with a running query uses the transaction.
- **Cost:** None.
- **Test:** `test_held_cursors.py`.
