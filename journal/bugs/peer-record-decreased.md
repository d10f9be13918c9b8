# A rollback in place soon after a restart went undetected

**Found by.** The simulator, on fresh seeds of the unreleased tree in commit 3f28fe8. The unit test fails on the released code too.

**Symptom.** In the `rollback` scenario, two nodes elected a log that lacked two decided entries.

**Cause.** A node that restarts without a quorum reports the low stable position that it has recovered. Its peer lowered its record of that disk to match, so a later rollback to that position contradicted no record.

**Fix.** The record of one incarnation never decreases.

**Cost.** None.

**Test.** `PeerTest.RecordOfOneIncarnationSurvivesARestartThatForgetsStability`.
