# A completed column rewrite was reported as failed

- **Found by:** Independent testing of isolation (a model), by reading. Reproduced only in a unit test.
- **Symptom:** If another node completed a paused statement's rewrite, and a second rewrite of the table
  followed, the statement got 55000. A client that repeated it would apply its `USING` expression twice.
- **Cause:** The descriptor records only the last rewrite that succeeded.
- **Fix:** If a later rewrite has succeeded, a change that left no trace gets 08007.
- **Cost:** So does one that had really been removed.
- **Test:** `SchemaTest.RewriteThatAnotherNodeCompletedIsNotReportedAsFailedAfterALaterOne`.
