# `LOCK TABLE` refused valid privileges, and misreported views

- **Found by** the [unreleased work](../unreleased-work.md), and independent testing of conflicts (a model).
- **Symptom:** a role with `DELETE` or `TRUNCATE`, or with `INSERT` for `ROW EXCLUSIVE`, got 42501. A view got 42809, as if the statement were invalid.
- **Cause:** every mode above `ACCESS SHARE` required `UPDATE` and a table.
- **Fix:** PostgreSQL 15's privileges apply. A view gets 0A000, because locking the tables under it is not built.
- **Cost:** none.
- **Test:** `schema_scripts/privileges.sql` and `test_view_is_locked_only_in_access_share_mode`.
