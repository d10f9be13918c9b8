# `flag <> false` did not match an index with `WHERE flag`

- **Found by** independent testing of queries (a model).
- **Symptom:** `ON CONFLICT` got 42P10, and queries did not use the index.
- **Cause:** only an equality implied a Boolean column, and only in the query.
- **Fix:** a comparison with a Boolean constant also counts as its operand, or as the negation of that, on both sides of an implication.
- **Test:** `test_equivalent_predicate_selects_arbiter`.
