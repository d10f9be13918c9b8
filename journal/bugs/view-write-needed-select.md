# A write through a view needed `SELECT` on its table

- **Symptom.** 42501 for an `INSERT`, `UPDATE` or `DELETE` that reads no column, if the view's owner or invoker may only write the table.
- **Cause.** The view's own columns and condition counted as reads of the target.
- **Fix.** As in PostgreSQL, they count only if the statement reads the view. `reads_target` decides that. It had missed the subscript in `SET a[column] = 1`, which therefore also skipped the policies of `SELECT`.
- **Test.** The end of `schema_scripts/column_privileges.sql`.
