# Concurrent calls of `lpad` and `rpad` exceeded the memory budget

- **Found by:** Independent testing of memory limits (a model). No release had the bug.
- **Symptom:** 60 concurrent `SELECT lpad('x', 20000000)` took up to 737 MiB of a 512 MiB budget.
- **Cause:** As [for `repeat`](concurrent-repeat-exceeded-budget.md), the loop yielded while its buffer was
  only partly resident.
- **Fix:** The three functions share one loop, which writes the buffer first.
- **Test:** `test_concurrent_padding_stays_within_memory_budget`.
