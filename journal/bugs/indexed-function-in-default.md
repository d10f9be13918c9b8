# A function that an index used through a default could be replaced

- **Found by** independent testing of routines (a model).
- **Symptom:** an indexed function called another, whose parameter had the default `get_offset()`. `CREATE OR REPLACE` of that succeeded, and the unique index admitted a duplicate.
- **Cause:** the search for an index's callees read only the bodies.
- **Fix:** it also follows the dependency graph, which has the defaults.
- **Cost:** none.
- **Test:** `test_function_in_default_of_indexed_callee_cannot_change`.
