# ROLLUP over a cast set the uncast expression to NULL

- **Found by** independent testing of shared subqueries (a model). Released versions have it for calls and operators.
- **Symptom.** With `ROLLUP ((a + 1)::bigint)` or `ROLLUP (EXISTS (...)::int)`, the uncast expression was NULL in subtotal rows.
- **Cause.** A cast that keeps the representation only relabels its operand, and expressions compare without their labels.
- **Fix.** Among grouping sets, a relabeled call or subquery is not the key of its unlabeled form.
- **Test.** `test_repeated_subquery_in_other_clauses[cast_*]`.
