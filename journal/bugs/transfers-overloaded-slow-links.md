# Transfers used under half of a slow link, or none of it

**Found by.** Independent testing of catch-up (a model).

**Symptom.** A catch-up over 5 Mbit/s delivers about 2.3 Mbit/s. On simulated links of 2 and 5 Mbit/s with a buffer of 20 or 50 ms, not one message of 1 MB arrived.

**Cause.** The window never falls below 128 KiB, which is 200 ms of such a link, so the buffer overflows in every round trip. That makes the route fail several times a second, and counts as random loss, which adds parity. A resent block also left in the same order, so a small buffer dropped the same shards every time.

**Partial fix.** A resent block starts at a random shard. Those simulated links now carry at least half of their rate. The real catch-up is no faster.

**Failed attempt.** The window could fall to four shards after heavy loss with a long queue, or after repeated route failures, and its blocks then carried parity only when resent. The catch-up reached 3.8 Mbit/s. But independent testing showed that a fast link with jitter or short cuts gives the same signals: the window stayed small, and commits failed at 1 MB/s. That was worse, so it was undone. A fix needs a measurement of the link's delivery rate.

**Tests.** `CongestionTest.TransferPassesABufferSmallerThanItsWindow`, and `VaryingDelayIsNotMistakenForASlowLink` for the failed attempt. The case `5_mbit` of `tests/cluster/replication/test_catch_up_links.py` is an expected failure.
