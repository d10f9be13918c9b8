# A node deposed the successor that the others were electing

**Found by.** The simulator, on fresh seeds of the unreleased tree in commit 3f28fe8. The unit test fails on the released code too.

**Symptom.** In one seed, the role of sequencer went round in a cycle every 1.9 s. A briefly silent sequencer also caused a second election.

**Cause.** A follower that saw the sequencer resign, or the old sequencer itself, stood for a later epoch before the successor's request had reached it.

**Fix.** Both defer their candidacy if a peer has promised a later epoch.

**Cost.** If that successor fails, the next election starts 300 to 600 ms later (from the timeouts, not measured).

**Test.** `HandoverTest.FollowerDoesNotDeposeASuccessorThatItHearsLate` and `FailoverTest.BrieflySilentSequencerDoesNotDeposeItsSuccessor`.
