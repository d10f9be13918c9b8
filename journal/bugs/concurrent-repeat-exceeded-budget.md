# Concurrent calls of `repeat` exceeded the memory budget

- **Found by:** Repeated runs of the changed tests (a model). No release had the bug.
- **Symptom:** 60 concurrent `SELECT repeat('x', 20000000)` took about 1,100 MiB of a 512 MiB budget.
- **Cause:** [The checks inside long calls](long-function-call-ignored-timeout.md) made the loop yield while
  its buffer was reserved but not resident. Statements are admitted by the resident size, so all were.
- **Fix:** The buffer is written once before the loop. An input error truncates its value before it formats
  the message; those two copies had taken the peak to 520 MiB in one of 22 runs.
- **Cost:** One more pass over the result, which is not interrupted.
- **Tests:** `test_unread_*` in `tests/cluster/resources/test_resource_limits.py`.
