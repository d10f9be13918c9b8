# A deadline was rounded up by more than 10 seconds

- **Found by:** A comparison of the manual with the code (a model).
- **Symptom:** With a `ttl` of 500 s or more, one row in 1,000 expired up to 10.01 s late.
- **Cause:** A deadline exceeds a multiple of 10 s by a thousandth of the rounding, which records the
  row's start for a later change of `ttl`.
- **Fix:** A row that rounding would delay by over 9.95 s gets its exact deadline, but at least 10 ms after the
  previous group's, which every release reads as unrounded.
- **Second fix:** Each node converts deadlines itself after a change of `ttl`, and releases must agree on which
  rows exist. So a change of cluster version 6 is marked, and rounds in the same way. The remaining 50 ms
  cover the error of the recovered start time. Earlier changes keep their result, up to 10.02 s late.
- **Rejected, by reasoning only:** A change that every release applies alike, with other parameters. A
  `ttl` that is 20 ms shorter expires unrounded rows early. A chain of changes can round to 5 s or not
  at all, but the next change reads a deadline's offset from a multiple of 10 s as its rounding, and would
  then move it by seconds, also to an earlier time.
- **Cost:** The start of those rows is known to 10 ms instead of 1 ms, which a conversion adds.
- **Tests:** `ExpiryHistoryTest.*DeadlineIsRoundedUpByAtMostTenSeconds`, and `test_converted_deadlines.py`.
