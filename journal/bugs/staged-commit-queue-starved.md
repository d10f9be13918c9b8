# The admission of staged commits starved imports and leaked fragments

- **Found by** independent testing of the fix that added that admission (a model).
- **Symptoms:** 24 loaders of one indexed table took 27 s instead of 6 s, and an import beside them never committed. A commit that was cancelled in the queue left its fragments for an hour.
- **Causes:** every resubmission queued again for the node's only permit, so its validation went stale and its implicit lock expired. The protocol assumed that a commit it had built was sent.
- **Fix:** a transaction takes one of three permits once, and keeps it until it ends or waits for a lock. A commit that is not sent is withdrawn, so its fragments are removed.
- **Cost:** a staged commit can wait behind three others of its node.
- **Tests:** `test_import_is_not_starved_by_loaders_of_another_table`, `AdmissionTest.StagedCommitThatIsCanceledBeforeItsLastEntryRemovesItsFragments`.
