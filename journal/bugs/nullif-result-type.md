# NULLIF of a date and a timestamp returned the common type

- **Found by** independent testing of SQL (a model).
- **Symptom.** `NULLIF(date, timestamp)` returned `timestamp`, and `NULLIF(timestamp, timestamptz)` returned `timestamptz`.
- **Cause.** The result was the converted operand. PostgreSQL compares these types without a conversion.
- **Failed attempt.** The result kept the left type, except in indexes, checks and generated columns, whose stored entries depend on the common type. Independent testing of queries (a model) showed worse bugs, so the change was undone:
  - `ON CONFLICT` got 42P10 for an index over such a `NULLIF`, and no query used that index.
  - Stored views got 42846 after the upgrade, and a default stored different values through old and new nodes.
  - `ADD COLUMN` gave existing and new rows different defaults.
- **Fix.** A client's text has the left type, and all stored text keeps the common type, so nothing that exists changes. A new definition is stored as `NULLIF(day, at)::date`, which every release reads as a date, and which this one binds exactly as the client's text. An earlier definition is printed as `NULLIF(day::timestamp, at)`, so a dump keeps its meaning. `ON CONFLICT` tries both types. A column's type change computes the casts anew.
- **Cost.** A query uses an earlier release's index over such a `NULLIF` only if it casts the left operand, or once the index is created again. A type change that alters the casts of a `CHECK` is not online. During an upgrade, an old node reads a new view's `NULLIF(timestamp, timestamptz)` an hour later if the value is in a daylight-saving gap.
- **Tests.** `tests/regressions/test_nullif_types.py`, `test_script_matches_postgresql[*nullif*]`, `test_definitions_of_second_release_keep_their_results`.
