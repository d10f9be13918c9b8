# A long verification of a snapshot ended the node, at every start

**Found by.** Independent testing of the core (a model).

**Symptom.** With over 60 s of verification left, the node logged `the apply thread has stalled` and exited. Each restart verified everything again.

**Cause.** The installation verified the remaining files on the watched apply thread.

**Fix.** The receiver has them verified on the background thread first, and renews its lease meanwhile.

**A wrong step.** Verifying within the last chunk's write missed damage between that and the installation, which a storage test requires to be found.

**Cost.** None. A restart still verifies the staged files again.

**Test.** `test_snapshot_with_long_verification_is_installed`.
