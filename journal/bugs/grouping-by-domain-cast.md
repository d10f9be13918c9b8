# An operand of a domain did not match its cast in `GROUP BY`

- **Found by** independent testing of answers (a model).
- **Symptom:** `SELECT w + 1 ... GROUP BY w::int` got 42803 if `w` had a domain.
- **Cause:** a domain is its base type plus an OID, so the operand had no conversion that could match the key.
- **Fix:** the grouping check inserts that conversion where a call would otherwise read an ungrouped column.
- **Rejected:** inserting it everywhere, which would change every stored tree with a domain.
- **Test:** `test_expression_uses_grouping_key_with_cast`.
