# One long function call ignored statement_timeout

- **Found by** independent testing of the guards (a model), and by timing 69 calls on large values.
- **Symptom.** `'a' ~ repeat('a?', 40000)` took 3 s, and `translate`, `to_json`, `format`, array output or `SIMILAR TO` on 120 MB took 1 to 3 s, under a timeout of 400 ms.
- **Cause.** RE2 merges adjacent repetitions of one character class, and compiles the result in quadratic time. The others were loops over characters without a check.
- **Fix.** A capture after each 1,000 repetitions keeps RE2 from merging them. `StepCounter` checks the time and memory limits in those loops.
- **Second fix.** Hashes and the hexadecimal and base64 encoders, which were one pass, now check for interrupts as they go.
- **Left.** One copy or scan of a value is not interrupted. A copy that yielded would be only partly resident while other statements are admitted by the resident size, which is [how concurrent calls exceeded the budget](concurrent-repeat-exceeded-budget.md). On a loaded machine, such calls on 120 MB ended up to 0.5 s late. The elapsed-time test of `translate` therefore stays an expected failure.
- **Tests.** `Limits.LoopOverALargeValueChecksItsLimitsRepeatedly`, `Limits.LibraryPassOverALargeValueChecksForInterrupts`, `tests/cluster/resources/test_function_call_timeouts.py`.
