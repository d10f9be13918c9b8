# UPDATE of a view to DEFAULT stored the table's default

- **Found by** independent testing of writes (a model).
- **Symptom.** `UPDATE view SET c = DEFAULT` stored the default of the table's column. PostgreSQL stores that of the view's column, which is NULL. Only `INSERT` falls back to the table's.
- **Cause.** The assignment was bound for the table.
- **Fix.** It stores NULL, also in `ON CONFLICT DO UPDATE`. An identity or generated column therefore gets 23502 or 428C9, as in PostgreSQL; the first fix still computed their values.
- **Test.** `test_script_matches_postgresql[update_view_*]`.
