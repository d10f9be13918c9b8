# Records compared fields of different types by their representation

- **Found by** running the comparisons that [only Quorate accepted](../regression-suite.md#accepted-only-here) with other types. They had been filed as harmless.
- **Symptom:** a record with the integer 1 equalled one with the date 2000-01-02, a date differed from its own midnight, and `UNION` merged such rows. PostgreSQL gives 42804.
- **Cause:** only the kinds of two values were compared, and dates, timestamps, Booleans and integers share one.
- **Fix:** a comparison checks the types in the two records' shapes. Joins, indexes and set operations compare keys, which have no types, so the analyzer checks the shapes that it knows. Integers of different widths, and strings, compare correctly and stay accepted.
- **Cost:** the analyzer refuses a query that would never reach the field.
- **Sorts** also compare keys, so `count(DISTINCT r)` and `ORDER BY r` still merged such records after `UNION ALL`. `RecordKeyCheck` now sorts the keys' values too, and compares the neighbours: if two rows first differ in dissimilar fields, then so do two neighbours. That doubles the work of a sort by anonymous records, also under a `LIMIT`, unless its key is a row constructor.
- **Rejected:** remembering only the first row's field types. It would refuse `ROW(1, 2)` beside `ROW(2, date)`, which PostgreSQL sorts.
- **Test:** `tests/cluster/routines/scripts/record_comparisons.sql`, and `test_order_of_records_agrees_with_postgres`.
