# A widening kept the entries of an index whose expression had a new result

- **Symptom.** After `int` to `bigint`, an index on `(w << 40) | (v << 24)` missed rows and accepted duplicates. Never released.
- **Cause.** A call counted as unchanged if its overload occurred anywhere in the old expression, or if it was a comparison, although that of `char` ignores trailing spaces.
- **Fix.** `may_change_result` compares the two trees node by node. Any other difference than an integer's width or `varchar` for `text` forces a rewrite.
- **Test.** `test_index_with_a_new_result_is_rebuilt`.
