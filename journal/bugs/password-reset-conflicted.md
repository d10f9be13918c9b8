# `password reset` failed beside schema changes

**Found by.** Independent testing of the operator's tools (a model).

**Symptom.** While another client ran DDL, the command failed with "could not serialize access".

**Cause.** The reset reads the catalog, and was tried once.

**Fix.** The node reports a conflict as such, and the command retries for 30 s.

**Test.** `tests/regressions/test_operator_commands.py`.
