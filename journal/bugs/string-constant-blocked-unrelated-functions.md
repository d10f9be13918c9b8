# A string constant in an indexed function blocked unrelated functions (partly open)

**Found by.** Independent testing of clients and privileges (a model).

**Symptom.** An indexed function had `RAISE EXCEPTION 'invalid tracking code'`. `CREATE FUNCTION track` then got 2BP01.

**Cause.** `EXECUTE` can call a function that a string constant names, so such a name is protected. The search accepted any substring.

**Fix.** The name must be a whole word. Its start is not checked in a constant with `\` or `%`, where an escape can precede it, nor its end if it has the length to which identifiers are truncated.

**Left.** A whole word still protects that name in every schema, whatever the privileges of the index's owner. So any role can make a superuser's change of a function fail, until its index is dropped or its session ends. Judging by privileges or by the search path was not tried: both can change after the index is built, and the function's results with them.

**Test.** `tests/cluster/routines/test_indexed_callees.py`, with an expected failure for what is left.
