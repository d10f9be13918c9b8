# A statement's restart released an advisory lock twice

- **Found by:** Independent testing of writes (a model), as a lead from reading.
- **Symptom:** A `FOR UPDATE` query that called `pg_advisory_unlock` and met a changed row ran again, and
  released a lock that the session had taken twice.
- **Cause:** Only the acquisition of a session's lock prevented a restart.
- **Fix:** The release does too.
- **Cost:** Such a statement gets 40001.
- **Tests:** `LockTest.RestartDoesNotRepeatAnUnlock`.
