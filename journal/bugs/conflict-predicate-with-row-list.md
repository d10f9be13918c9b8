# ON CONFLICT did not infer an index whose predicate has a list of rows

- **Found by** independent testing of SQL (a model).
- **Symptom.** `ON CONFLICT (a) WHERE (a, b) IN ((1, 2), (3, 4))` got 42P10.
- **Cause.** Both lists became subqueries, which compare by identity.
- **Fix.** In these two predicates, the list becomes comparisons.
- **Test.** `test_script_matches_postgresql[conflict_predicate_with_row_list]`.
