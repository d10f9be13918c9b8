# Plain DDL aborted the node

- **Found by** independent testing of guards and of SQL (a model).
- **Symptom.** A view with an index as a `regclass` constant failed an assertion. `CREATE SCHEMA AUTHORIZATION CURRENT_USER` from a session whose role was dropped dereferenced null.
- **Cause.** Every `regclass` constant was recorded as a relation, and the current role was assumed to exist.
- **Fix.** Only relations are recorded; an index is a dependency through the view's bindings. `CURRENT_USER` is resolved like any role name. A review of the other asserting look-ups found that a dropped role could still own a new enum, which now fails with 42704.
- **Test.** `tests/cluster/schema/test_catalog_lookups.py`.
