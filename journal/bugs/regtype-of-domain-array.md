# `'domain[]'::regtype` named the array of the base type

**Found by.** Independent testing of migrations (a model).

**Symptom.** A catalog query found no column of that type.

**Cause.** The input function returned the OID by which the values behave, instead of the declared one.

**Fix.** It returns the declared OID, also for the name `_domain`.

**Test.** `tests/cluster/queries/test_equal_group_keys.py`.
