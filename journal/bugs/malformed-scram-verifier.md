# Any password with the prefix of a SCRAM verifier was stored as one

- **Found by** reading the differences in PostgreSQL's regression suite.
- **Symptom:** a role with the password `SCRAM-SHA-256$1234` could not log in, and its password was stored unhashed. The verifier of the empty password was stored, so that a client could log in with it.
- **Cause:** only the prefix was examined.
- **Fix:** text that does not parse as a verifier is a password. A verifier of the empty password clears the password, as the empty one does.
- **Cost:** one key derivation for a supplied verifier. That cannot be interrupted, so one with over 100,000 iterations is stored unexamined. Existing roles keep what they have; set their passwords again.
- **Test:** `test_only_verifier_of_a_password_is_stored_as_given`.
