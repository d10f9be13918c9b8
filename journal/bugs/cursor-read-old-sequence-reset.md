# A cursor's `nextval` made its block ignore a `setval`

- **Found by:** Independent testing of histories (a model).
- **Symptom:** At `READ COMMITTED`, a block fetched `nextval` from a cursor that preceded another session's `setval`. Its later inserts committed duplicate identifiers.
- **Cause:** The sequence's reset count was read from the cursor's snapshot, validated from the transaction's, and kept for the whole block.
- **Fix:** A sequence's state is read from the transaction's snapshot, like the keys of constraints.
- **Test:** `test_nextval_of_cursor_follows_later_setval`.
