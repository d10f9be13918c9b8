# An `INSERT` through a view ignored the default of its column's domain

- **Found by** independent testing of queries (a model).
- **Symptom:** it stored the default of the table's column. PostgreSQL takes the domain's, since the view's column has none of its own.
- **Cause:** defaults were looked up only in the table.
- **Fix:** a column that any of the views exposes gets its domain's default, if there is one.
- **Regression,** found by independent testing of the fix (a model): a domain's `DEFAULT NULL` replaced the table's default. As in PostgreSQL, a NULL that needs no conversion now counts as no default.
- **Test:** `tests/cluster/routines/scripts/domain_defaults_in_views.sql`.
