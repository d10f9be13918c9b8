# A deadline was rounded up by more than 10 seconds

- **Found by:** A comparison of the manual with the code (a model).
- **Symptom:** With a `ttl` of 500 s or more, one row in 1,000 expired up to 10.01 s late.
- **Cause:** A deadline exceeds a multiple of 10 s by a thousandth of the rounding, which records the
  row's start for a later change of `ttl`.
- **Fix:** Those rows get their exact deadline plus 10 ms, which every release reads as unrounded.
- **Left:** Each node converts deadlines itself after a change of `ttl`. Another formula there would make
  releases disagree on which rows exist, so a converted deadline can still be 10.02 s late. A fix needs
  a new cluster version.
- **Rejected, by reasoning only:** A change that every release applies alike, with other parameters. A
  `ttl` that is 20 ms shorter expires unrounded rows early. A chain of changes can round to 5 s or not
  at all, but the next change reads a deadline's offset from a multiple of 10 s as its rounding, and would
  then move it by seconds, also to an earlier time.
- **Cost:** The start of those rows is known to 10 ms instead of 1 ms, which a conversion adds.
- **Tests:** `ExpiryHistoryTest.StoredDeadlineIsRoundedUpByAtMostTenSeconds`, and `test_converted_deadlines.py`, an
  expected failure.
