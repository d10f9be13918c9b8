# A second snapshot followed the replacement of a lost storage

**Found by.** The fault suite, on a busy machine.

**Symptom.** A joiner took another snapshot directly after the first, and discarded its data twice.

**Cause.** Since fetches continue during a replacement, the wait for a donor with the missing entries expired during the transfer.

**Fix.** That wait starts only after the snapshot.

**Cost.** None.

**Test.** `test_lost_storage_is_replaced_by_one_slow_snapshot`, which failed in two of three runs without the fix.
