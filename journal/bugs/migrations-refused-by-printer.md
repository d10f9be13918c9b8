# Keeping definitions' meaning made ordinary migrations fail with 0A000

- **Found by** independent testing of that fix (a model), in three reports.
- **Symptom.** `DEFAULT 'false'` blocked every column change of its table, and `EXTRACT` in an expression every type change. Dropping a column and adding it again with the same `CHECK` failed. In released versions too, a dump with `DEFAULT 'f'::boolean` did not restore.
- **Cause.** Every expression of a changed table was printed, and libpg_query prints `'f'::boolean` and `EXTRACT` with a cast field wrongly. Old definitions were recognized by their text alone.
- **Fix.** A definition is printed only if its tree changed or it reads a retyped column. If the text does not parse back, the printer tries again without special syntax. Definitions are identified by their column, constraint or index.
- **Tests.** `test_special_syntax_survives_migrations`, and `tests/cluster/differential/test_stored_expressions.py`, whose random expressions also showed that a slice of a slice could never be stored.
