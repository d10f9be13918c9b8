# An executed unnamed query refused a valid binary COPY

- **Found by:** Independent testing of descriptions (a model). No release has the bug.
- **Symptom:** asyncpg ran a query in a block while another session created a table. After a later type change, its
  `COPY` got 40001, although it had just described the current types.
- **Cause:** The [executed unnamed description](binary-copy-from-executed-description.md) counted beside a named one.
- **Fix:** It is ignored if a named description has exactly the copied columns. That one is still checked.
- **Test:** `test_copy_with_current_description_succeeds`.
