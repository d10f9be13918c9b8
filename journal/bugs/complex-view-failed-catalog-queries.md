# One complex view failed `information_schema` queries about other tables

- **Found by** independent testing of the [flags for updatable views](sequelize-catalog-queries.md) (a model).
- **Symptom.** With 13 layers of views that each read the previous one twice, every query of `tables` and `columns` got 54001.
- **Cause.** The flags come from binding each view as the target of an `UPDATE`, which reaches the limit on columns before `CREATE VIEW` does.
- **Fix.** Such a view is listed as not updatable, since its `UPDATE` gets the same error.
- **Test.** `test_complex_view_does_not_fail_queries_about_other_tables`.
