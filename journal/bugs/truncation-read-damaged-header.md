# A node stopped again on a segment that it was about to remove

**Found by.** The simulator, on fresh seeds of the unreleased tree in commit 3f28fe8. The unit test fails on the released code too.

**Symptom.** Three seeds in a million made no progress: recovery truncated the log exactly before a segment with a damaged header, and failed on that header.

**Cause.** A truncation kept, and therefore scanned, the segment that starts at the truncation point, although none of its entries remains.

**Fix.** Such a segment is removed unread.

**Cost.** None.

**Test.** `LogTest.TruncationBeforeASegmentDoesNotReadItsDamagedHeader`.
