# One slow clock expired rows early, and misdated commits

**Found by.** Independent testing of the core's leads (a model).

**Symptom.** With one of three nodes down and another's clock 10 minutes behind, a row with a `ttl` of 10 s vanished after 1.7 s, and `restore --time` included a later `DELETE`. After all clocks had been ahead, new rows with a `ttl_column` vanished at once.

**Cause.** The log's timestamp is the lower median, which between two clocks is the slow one. Deadlines took the later of that timestamp and the writer's clock, and both could be slow.

**Fix.** Each node remembers the last median of three clocks against its monotonic clock, and that decides between two. Deadlines count from the upper median. Where two clocks disagree and no third was ever seen, the log records both ends, and `restore --time` refuses a time between them.

A log timestamp that is ahead shows in `/status`, a metric and an alert, and a row that it would expire early is refused. The timestamp itself cannot be moved back: merges have already dropped some expired rows and index entries, and the others would return alone.

**Wrong guesses and failed attempts.** Counting an absent peer's last clock as a vote was rejected on paper: it may have been the wrong one, and a second clock could go wrong later.

**Cost.** With two clocks and no third, the faster one lengthens rows' lives. While clocks disagree by over 1 s, each group of batches has one more entry (cluster version 3).

**Test.** `tests/cluster/expiry/test_wrong_clocks.py`.
