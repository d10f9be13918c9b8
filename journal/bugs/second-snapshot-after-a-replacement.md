# A second snapshot followed the replacement of a lost storage

**Found by.** The fault suite, on a busy machine.

**Symptom.** A joiner took another snapshot directly after the first, and discarded its data twice.

**Cause.** Since fetches continue during a replacement, the wait for a donor with the missing entries expired during the transfer.

**Fix.** That wait starts only after the snapshot.

**Cost.** None.

**Test.** `tests/faults/test_transfer_faults.py`, the discarding joiner; only when its snapshot takes over 2 s.
