# A parser overflowed the stack below a deep recursion

- **Found by** independent testing of guards and the platform (a model).
- **Symptom:** SIGSEGV, without a line in the log, for a nested `jsonpath` or query in a recursive function. 990 nested subscripts of a `jsonpath` needed no recursion at all. Under `ulimit -s unlimited`, `verify` and the upgrade always got 54001.
- **Cause:** the parsers only count levels, and their limits assume 8 MiB, but routines left 2 MiB. glibc gives threads exactly 2 MiB if the limit is infinite.
- **Fix:** fibers and threads have 14 MiB, of which 8 MiB are reserved. The SQL, JSON, `jsonpath` and regular expression code checks the reserve. Abseil's handler, on a stack of its own, logs fatal signals. Its own unwinder stopped at the first frame of the C library, so it uses `backtrace`.
- **Rejected:** checks alone. libpg_query, protobuf-c and destructors cannot make any.
- **Cost:** 6 MiB more address space per fiber and thread. Routines recurse as deep as before.
- **Test:** `test_stack_limits.py`.
