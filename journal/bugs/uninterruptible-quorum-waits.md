# Some waits for the quorum ignored `statement_timeout`

- **Found by:** Independent testing of sessions (a model).
- **Symptom:** With two of three nodes paused, `nextval`, a query of a sequence or of `pg_locks`,
  `pg_advisory_unlock` and a `COMMIT` that had locked rows waited until the node lost its quorum.
- **Cause:** Their separate transactions and barriers had no client to poll.
- **Fix:** They poll the session. An abandoned reservation leaves a gap. An abandoned wait for a release
  raises no error, because the release has been submitted.
- **Cost:** After an interruption, another node may still see a released lock as held.
- **Tests:** `test_statement_timeout_ends_wait_for_quorum` and `test_statement_timeout_ends_wait_for_sequence_reservation`.
