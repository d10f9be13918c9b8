# Transfers used under half of a slow link, or none of it

**Found by.** Independent testing of catch-up (a model).

**Symptom.** A catch-up over 5 Mbit/s delivered about 2.3 Mbit/s. On simulated links of 2 and 5 Mbit/s with a buffer of 20 or 50 ms, not one message of 1 MB arrived.

**Cause.** There were four.

- The window never fell below 128 KiB, which is 200 ms of such a link, so the buffer overflowed in every round trip.
- The overflow made the route fail several times a second, and each failure restarted the window's measurement.
- That loss counted as random, and a third of the bytes became parity.
- A resent block left in the same order, so a buffer smaller than a block dropped the same shards every time.

**Fix.** When a long queue comes with heavy loss, or a busy route fails twice within 500 ms, the window may fall to four shards. Its blocks shrink with it, and carry parity only when resent. A resent block starts at a random shard. The catch-up now delivers about 3.8 Mbit/s (one run).

**Failed attempt.** Changing only the transfer channel had no effect: a short catch-up uses the stream's.

**Cost.** No format change. After severe congestion, a channel starts from a smaller window.

**Tests.** `CongestionTest.TransferFillsASlowLink` and `TransferRegainsItsRateOnALossyLinkAfterASlowPeriod`; `tests/regressions/test_catch_up_links.py`.
