# A view needed its owner's `USAGE` on the schemas of its tables

- **Symptom.** 42501 for a view, the refresh of a materialized one, or a standard body, where PostgreSQL reads the table. `security_invoker` would have made it common, since readers seldom have that privilege.
- **Cause.** Each execution checked the schema together with the table, whoever had written the name. Only policies were exempt. The creation of a view checked nothing.
- **Fix.** The analysis records the schema of each relation that it resolves, as it did for types. A statement checks those at each execution, and a definition once, when it is stored.
- **Upgrade.** A view or standard body from below cluster version 6 keeps the check at each execution (`skips_schema_usage`). Its creation checked nothing, and revoking `USAGE` may have been meant to disable it.
- **Tests.** `schema_scripts/invoker_views.sql`, `test_view_needs_no_schema_usage_of_its_owner`.
