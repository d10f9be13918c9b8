# A simple CASE over a cast had wrong subtotal rows

- **Found by** independent testing of stored definitions (a model), before a release.
- **Symptom.** `CASE code::varchar WHEN 'a' THEN 1 END` kept its value in the subtotal rows of `GROUP BY code, ROLLUP (code::varchar)`. Of 677 enumerated queries, 19 had regressed.
- **Cause.** [The fix for views with redundant casts](stored-views-with-cast-grouping-keys.md) inlined an operand under such casts into each comparison, whose coercion then replaced the cast.
- **Fix.** The operand is bound as before that fix. Only `normalize_casts`, the comparison for parts that would otherwise get an error, inlines it.
- **Tests.** `test_simple_case_has_subtotal_rows_of_postgres`, `test_view_of_second_release_with_redundant_cast_stays_readable[simple_case]`.
- **Later fix.** `CASE n WHEN 1.0` still matched the key `n::numeric`, because its operand was inlined. Found by a second test run (a model). A [resolved tree](../stored-definitions.md) has the operand once.
