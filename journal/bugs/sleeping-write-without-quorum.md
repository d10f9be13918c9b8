# A sleeping, prepared or repeated write ran on without a quorum

- **Found by:** Independent testing of requests (a model), and reading the code for `EXECUTE` and reruns.
- **Symptom:** A write that was only scanning was refused at its next written row, not within 5 s.
- **Cause:** `pg_sleep` had its own interrupt check. The common check looked at the statement that was
  recorded for statistics, which is not the target of an `EXECUTE`, and is not set in a rerun.
- **Fix:** `pg_sleep` uses the common check, and the code that runs a write enables it.
- **Cost:** None.
- **Tests:** `tests/cluster/replication/test_refusal_during_scan.py`. No test has a rerun.
