# A replay committed a statement that ROLLBACK TO had undone

- **Found by:** independent testing of recorded histories and of transactions (models).
- **Symptom:** With `quorate.replay_transactions`, a rolled-back `DELETE` that had found no row
  removed the row that another client inserted before the commit.
- **Cause:** The trace recognized rolled-back commands by their write position. A command that wrote
  nothing ends at the savepoint's position, so it stayed replayable.
- **Fix:** A savepoint records the number of commands, and a rollback excludes all later ones from
  replay.
- **Cost:** Such a block gets 40001, as the manual says.
- **Tests:** `BlockReplayTest.RolledBackStatementThatWroteNothingIsNotReplayed`.
