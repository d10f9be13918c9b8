# Temporary files took the reserved descriptors, and the node exited

**Found by.** Independent testing of storage (a model).

**Symptom.** With an open-file limit of 1,024, one session's spilled cursors made the next log segment fail with EMFILE.

**Cause.** Only client sockets respected the descriptor reserve.

**Fix.** A temporary file that gets a descriptor in the last quarter of the reserve is closed, and its statement gets 53000.

**Cost.** None.

**Test.** `tests/cluster/resources/test_file_descriptors.py`.
