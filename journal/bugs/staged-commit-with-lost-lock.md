# A staged commit that had lost a lock never ended

- **Found by:** Independent testing of requests (a model).
- **Symptom:** After a change of sequencer, the `COMMIT` of a block with a lock and over 2 MiB of
  writes resubmitted for ever, and kept its admission permit.
- **Cause:** The verdict names a key, so it was taken for a false conflict of a widened range, which
  revalidation then refuted.
- **Fix:** That verdict ends the commit with 40001.
- **Cost:** None.
- **Tests:** `CommitProtocolTest.StagedCommitThatHasLostALockEnds`.
