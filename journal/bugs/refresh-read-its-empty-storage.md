# A refresh that read its own view lost the earlier rows

- **Found by** independent testing of features (a model).
- **Symptom.** A materialized view that keeps a history reads itself through a function or a replaced view. After `REFRESH`, it had only the new rows.
- **Cause.** The query ran in the catalog that already gave the view its new, empty storage.
- **Fix.** It runs in a copy from before that, as the functions of a rewrite do.
- **Test.** `schema_scripts/materialized_views.sql`.
