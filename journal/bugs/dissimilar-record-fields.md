# Records compared fields of different types by their representation

- **Found by** running the comparisons that [only Quorate accepted](../regression-suite.md#accepted-only-here) with other types. They had been filed as harmless.
- **Symptom:** a record with the integer 1 equalled one with the date 2000-01-02, a date differed from its own midnight, and `UNION` merged such rows. PostgreSQL gives 42804.
- **Cause:** only the kinds of two values were compared, and dates, timestamps, Booleans and integers share one.
- **Fix:** a comparison checks the types in the two records' shapes. Joins, indexes and set operations compare keys, which have no types, so the analyzer checks the shapes that it knows. Integers of different widths, and strings, compare correctly and stay accepted.
- **Second fix:** the analyzer also refused comparisons that never reach the field, which 0.4.0 and PostgreSQL run. It now marks the operator instead, which then compares values, without an index or a hash table. The mark is stored, because a view does not keep the shapes of its columns.
- **Found while checking that fix:** an index over a composite column still matched the integer 1 with a date if the other row had no known shape, as in `= ANY (ARRAY[ROW(...)])`. A scan now tests each condition on such a key again. See `test_index_matches_no_dissimilar_field`.
- **Still open:** `UNION`, `INTERSECT` and `EXCEPT` are refused by their shapes. They would have to sort both inputs together, since a hash table takes 1 and 1.0 for different values without comparing them.
- **Sorts** also compare keys, so `count(DISTINCT r)` and `ORDER BY r` still merged such records after `UNION ALL`. `RecordKeyCheck` now sorts the keys' values too, and compares the neighbours: if two rows first differ in dissimilar fields, then so do two neighbours. That doubles the work of a sort by anonymous records, also under a `LIMIT`, unless its key is a row constructor.
- **Rejected:** remembering only the first row's field types. It would refuse `ROW(1, 2)` beside `ROW(2, date)`, which PostgreSQL sorts.
- **Third fix,** after independent testing of the second (a model): an index scan that found no key compared no fields, so it returned no rows instead of 42804. Before a seek with a record whose fields are dissimilar, the scan now compares it with the two adjacent entries (`test_index_lookup_of_dissimilar_record_fails`). That costs two further seeks for such a record, and a check of the field types for every composite key.
- **Rejected:** using no index for an anonymous record whose shape the planner does not know. A correct `c = ANY (ARRAY[ROW(...)])`, or a `record` variable, would then scan the table.
- **Test:** `tests/cluster/routines/scripts/record_comparisons.sql`, `test_order_of_records_agrees_with_postgres` and `test_comparison_fails_only_at_dissimilar_field`.

**A regression of the comparison with adjacent entries**, found by independent testing (a model). With a user's function as another key, that comparison recorded its row as returned, so the scan omitted it. It now only fetches the row (`test_range_with_unreached_dissimilar_field_has_every_row`).
