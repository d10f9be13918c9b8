# ALTER VIEW renamed a table

- **Found by** independent testing of schema changes (a model).
- **Symptom.** `ALTER VIEW` and `ALTER SEQUENCE` renamed or moved a relation of any kind, and a column could be renamed to `ctid`. PostgreSQL refuses both.
- **Cause.** Renames lacked the checks of `DROP` and `ADD COLUMN`.
- **Fix.** They get 42809 and 42701.
- **Test.** `test_script_matches_postgresql[rename_*]` and `[move_table_as_view]`.
