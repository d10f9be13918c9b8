# A node exited for a disk that had been full earlier

**Found by.** Independent testing of earlier leads (a model).

**Symptom.** Another program filled a btrfs for 5 s. The node then evicted nothing, and exited at its next segment with `No space left on device` and 600 MB free.

**Cause.** Overwriting a manifest needs space there. The store kept its first failure for ever, because one copy might be torn, and maintenance ignores a full disk.

**Fix.** The copy that may be torn stays the first to be written, so a store after a full disk is safe. Each maintenance pass repeats a failed one, and then removes the segments that it had unlisted.

**Cost.** None.

**Open.** In two of six later runs of the finder's case, both on a busy machine, a write to a log segment failed during the fill, and the node exited. No fix was tried, and it has no test.

**Test.** `test_node_continues_after_manifest_write_lacked_space`.
