# Sequelize could not describe a table, and updatable views were listed as read-only

- **Found by** independent testing of migrations (a model).
- **Symptom.** `describeTable`, `renameColumn` and `sync({alter: true})` got 42P01 for `pg_statio_all_tables`. `information_schema` had `is_updatable` and `is_insertable_into` as `NO` for every view.
- **Cause.** The view was missing, and the flags were constants.
- **Fix.** The view exists with the names and OIDs of tables, after all other system tables so that their OIDs stay. A stored view cannot read it, since a node of 0.3.0 lacks it. The flags come from binding the view as the target of an `UPDATE`.
- **Left.** `character_octet_length`, `element_types` and `constraint_table_usage` are still missing from `information_schema`.
- **Cost.** A scan of `information_schema.tables`, `columns` or `views` binds each view, whatever its filter. With 500 views, a look-up took 26 ms to 1 s instead of under 10 ms.
- **Test.** `tests/cluster/clients/test_orm_catalogs.py`.
