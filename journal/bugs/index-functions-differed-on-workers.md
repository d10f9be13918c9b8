# An index build, verify and salvage computed other entries than writers

- **Found by** independent testing of routines and operations (a model).
- **Symptom:** look-ups missed rows, and a unique index admitted duplicates. `verify` reported a correct index, or checked none.
- **Cause:** work without a session gave each callee its own schema as the search path, and lacked the session and window functions and most `SET` clauses. A function's handler caught those refusals.
- **Fix:** one function registry and one set of rules for settings, and refusals that no handler catches. See [`MaintenanceScope`](../maintenance-scope.md).
- **Cost:** an index whose function reads a custom setting is reported as not checked. Salvage drops a damaged index whose function fails, and says so.
- **Test:** `test_index_build_and_verify_agree_with_writers`, `test_workers_have_settings_of_their_session`, `test_handler_of_default_catches_no_refused_write`, `test_salvage_rebuilds_index_over_session_function`.
