# `time AT TIME ZONE` was reported as an undefined function

- **Found by** independent testing of SQL (a model).
- **Symptom.** 42883 instead of 0A000.
- **Cause.** The function has other overloads, and this one returns the unsupported `timetz`.
- **Fix.** That call gets 0A000.
- **Test.** `tests/cluster/queries/test_unsupported_expressions.py`.
