# After a large ROLLBACK TO, COMMIT froze its thread

- **Found by:** Independent testing of the core (a model).
- **Symptom:** With 5 million rolled-back rows, the commit of one row blocked its SQL thread for 5.6
  s. Beside other writes, it repeated that and never ended.
- **Cause:** Only the surviving writes decided whether a commit was large. Rolled-back keys stay
  certified, and encoding them took longer than the sequencer remembers conflicts, so every
  submission was too old.
- **Fix:** A commit with many keys builds its write-set on a reader thread, once. A resubmission
  changes only the header.
- **Cost:** Such a commit keeps a copy of its write-set, at most 4 MiB.
- **Tests:** `tests/cluster/transactions/test_large_savepoint_rollback.py`.
