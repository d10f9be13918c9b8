# ActiveRecord's case-insensitive uniqueness check and TypeORM's enum arrays failed

- **Found by** independent testing of sessions with the libraries themselves (a model).
- **Symptom.** Every save of a model with `case_sensitive: false` raised 42846. TypeORM could not read a table with an enum array column (42704).
- **Cause.** No cast led from `oid[]` to `oidvector`, and `regtype` input did not know the name `_state` that the catalogs report.
- **Fix.** Both exist. `pg_proc` and `pg_cast` now show that `lower` accepts strings: with the cast alone, ActiveRecord would silently have compared with case.
- **Test.** `test_script_matches_postgresql[activerecord_case_insensitive_*]` and `[typeorm_enum_array_type]`.
