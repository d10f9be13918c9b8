# A routine set superuser parameters without the privilege

- **Found by** independent testing of guards (a model).
- **Symptom:** an ordinary role's definer function stored `session_replication_role` for that role when a superuser called it. A function's `SET` clause applied for any caller.
- **Cause:** `ALTER ROLE ... SET` tested the session's role, and a call tested none.
- **Fix:** both test the role with which the code runs.
- **Cost:** as in PostgreSQL, an ordinary role gets 42501 from a `SECURITY INVOKER` function with such a clause.
- **Test:** `test_definer_function_stores_no_superuser_setting`, `test_set_clause_needs_privilege_at_call`.
