# A linearizable read showed expired rows in a mixed cluster (open)

**Found by.** One promise run with `--upgrade-from` 0.4.0, under `overlap_faults`, on a busy machine.

**Symptom.** One read, on the only upgraded node of five, returned two rows 0.396 and 0.481 s after their rounded deadlines. No other check of that run failed, and an earlier run had no such violation.

**Cause.** Unknown. One guess is that the log's timestamp stood still, as it does while [a majority's clocks have not answered](wrong-monotonic-clock-expired-rows.md).

**Test.** None. It was not reproduced, and no fix was tried.
