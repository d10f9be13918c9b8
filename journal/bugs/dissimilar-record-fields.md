# Records compared fields of different types by their representation

- **Found by** running the comparisons that [only Quorate accepted](../regression-suite.md#accepted-only-here) with other types. They had been filed as harmless.
- **Symptom:** a record with the integer 1 equalled one with the date 2000-01-02, a date differed from its own midnight, and `UNION` merged such rows. PostgreSQL gives 42804.
- **Cause:** only the kinds of two values were compared, and dates, timestamps, Booleans and integers share one.
- **Fix:** a comparison checks the types in the two records' shapes. Joins, indexes and set operations compare keys, which have no types, so the analyzer checks the shapes that it knows. Integers of different widths, and strings, compare correctly and stay accepted.
- **Cost:** the analyzer refuses a query that would never reach the field. Sorting or grouping one column that mixes shapes, as after `UNION ALL`, still uses keys and gives no error.
- **Test:** `tests/cluster/routines/scripts/record_comparisons.sql`, and the expected failure `test_grouping_of_dissimilar_records_is_refused`.
