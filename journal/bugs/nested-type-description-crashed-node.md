# Describing a nested uncommitted type crashed or stalled a node

**Found by.** Independent testing of clients and privileges (a model).

**Symptom.** A block created a chain of composite types and selected the last. With 40,000 types the node overflowed its stack. With 45 types of two fields each, a thread ran for ever, and the node refused new clients.

**Cause.** The fix for [rolled-back types](codec-of-rolled-back-type.md) recursed over the fields, and visited a type once for each path to it. Release 0.4.0 was not affected.

**Fix.** A work list, with one set of visited types for a whole description.

**Test.** `tests/cluster/resources/test_nested_composite_types.py`.
