# A value of a deeply nested composite type overflowed the stack

**Found by.** Independent testing of clients and privileges (a model).

**Symptom.** Any role could create a chain of 45,000 temporary types. A binary parameter of that depth, or `UPDATE t SET a.a.a...`, then ended the node.

**Cause.** The limit of 1,000 levels applies when a value or an expression is built, which both recursions do only on their way back.

**Fix.** `resolve_record_shape` checks the remaining stack, so every recursion that resolves a type's fields does.

**Test.** `test_deep_value_is_refused` in `tests/cluster/resources/test_nested_composite_types.py`.
