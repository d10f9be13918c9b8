# A sequencer served reads that were over 3 s old

**Found by.** The simulator, on fresh seeds of the unreleased tree in commit 3f28fe8. The unit test fails on the released code too.

**Symptom.** One seed in 30,000 violated the staleness bound, by 0.1 s.

**Cause.** The sequencer bounds what may be stable by the acknowledgements that reachable nodes report. A promise or a restart clears that report, so the bound fell below entries that a follower had already applied.

**Fix.** The bound counts each reachable voter's synced log, and treats a node with a new disk as unreachable.

**Cost.** None.

**Test.** `FailoverTest.UpperBoundCoversALostAcknowledgementOfANodeThatLeftTheEpoch`.
