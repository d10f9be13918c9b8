# Below SERIALIZABLE, too many searches were not certified

- **Found by:** independent testing of schema changes, write paths and transactions (models).
- **Symptom:** A migration that added a column, filled it and dropped the old one destroyed the
  values of concurrent inserts. A retried `RESET (ttl)` with an `UPDATE` brought back expired rows
  without their index entries. `FOR UPDATE` after any conflict of its session, and a linearizable
  `UPDATE` at its first attempt, committed phantoms.
- **Cause:** The scan of any updated or locked table was left uncertified whenever the snapshot was
  current. That stood for "a retry", but also held in these cases. A migration's plain `SELECT` was
  never certified.
- **Fix:** The session keeps fingerprints of the `UPDATE` and `DELETE` statements of the attempt
  that lost. Only such a statement's scan of its own target is exempt. A transaction that writes the
  catalog certifies all its reads.
- **Rejected:** Recognizing a retry by the range that it lost on: two different statements scan the
  same table.
- **Cost:** More 40001s at the weaker levels: for a migration that reads a busy table, and for a
  retry with other parameters or on another connection. Implicit locks give those their turn.
- **Tests:** `SecondAttemptTest`, `CertifiedRetryTest` and
  `ReadCommittedTest.FirstLinearizableAttempt*`.
