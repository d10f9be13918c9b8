# After one start without the log's disk, a node refused its only good log

**Found by.** Independent testing of the core (a model).

**Symptom.** Two of three nodes started once with `log_directory` unmounted. With the disks back, both advised moving away the only logs that held the last commit.

**Cause.** The empty log replaced the pairing at once, and the later creation time then won.

**Fix.** The replaced pairing is kept as `previous-log-location`, and its log is accepted, until the node is in a quorum again. Only then can the other nodes supply what that log holds.

**Cost.** None.

**Test.** `test_log_is_accepted_after_starts_without_its_disk`.
