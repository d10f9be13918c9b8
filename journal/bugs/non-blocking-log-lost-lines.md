# A full, non-blocking standard error lost lines without a count

Found by independent testing of the platform (a model): 44 of 200 lines arrived, and no `dropped_message_count`.

**Cause.** The sink's thread took `EAGAIN` for a permanent error.

**Fix.** It waits in `poll`, as it would in a blocking write, so the sink's buffer and its count apply. Clearing `O_NONBLOCK` would have changed the descriptor for the parent that shares it.

**Test.** `test_full_standard_error_loses_no_line_silently`.
