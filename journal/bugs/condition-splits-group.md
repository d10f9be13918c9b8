# A condition removed a part of a group

**Found by.** Independent testing of plain SQL (a model).

**Symptom.** Joined to a `text` column, a sum by a `citext` key lacked the rows that were spelled in another case. Window functions, `DISTINCT ON` and `numeric::text` had the same fault. Separately, `array_agg((id, flag))` and `array_agg((id, flag::int))` returned one value.

**Cause.** A condition on a grouping key was applied before the grouping, although it could tell equal keys apart. Only `EXCEPT` checked that. The two aggregates were merged because the comparison of row constructors ignored the fields' types.

**Fix.** One test guards aggregates, windows, `DISTINCT` and set operations: a key whose equal values can differ may only be compared or tested for NULL. Row constructors are equal only with equal shapes.

**Cost.** Other conditions on such a key, as `round(rate) = 1` or `LIKE` on `char(n)`, run after the grouping.

**Test.** `tests/cluster/queries/test_equal_group_keys.py`.
