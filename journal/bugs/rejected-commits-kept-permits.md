# Three commits that were always rejected blocked every large commit of their node

- **Found by** independent testing of the admission of staged commits (a model).
- **Symptom:** three staged commits that had lost a lock were resubmitted without end, and no other commit of over 2 MiB passed.
- **Cause:** each kept one of the node's three permits across its resubmissions. Their endless loop was a separate bug.
- **Fix:** a commit gives up its permit after eight submissions.
- **Cost:** such a commit is no longer counted by admission.
- **Test:** `LargeTransactionTest.StagedCommitThatIsRejectedOftenReleasesItsPermit`.
