# NULLIF of a date and a timestamp returned the common type

- **Found by** independent testing of SQL (a model).
- **Symptom.** `NULLIF(date, timestamp)` returned `timestamp`, and `NULLIF(timestamp, timestamptz)` returned `timestamptz`.
- **Cause.** The result was the converted operand. PostgreSQL compares these types without a conversion.
- **Fix.** Only the comparison converts.
- **Still open.** In an index, a check, a generated column or a `USING` conversion, the result keeps the common type. Each node binds their text, which does not name its release, so another type would miss the stored index entries and let nodes of two releases write different ones (`test_nullif_in_table_expression_keeps_left_type`, an expected failure).
- **Cost.** An existing view keeps its column types, but an expression over such a `NULLIF` now sees the left type.
- **Tests.** `test_script_matches_postgresql[nullif_*]`, `test_index_over_nullif_of_earlier_release_stays_unique`.
