# A definition could name a function without USAGE on its schema

- **Found by** independent testing of guards (a model).
- **Symptom:** a role without any grant called a private definer function through a temporary view, a default, an argument of `EXECUTE` or a trigger.
- **Cause:** only plans and PL/pgSQL expressions checked the schemas that the analysis had recorded.
- **Fix:** the resolution of a qualified function name checks `USAGE`, as that of a type does. So do `CREATE TRIGGER`, `%TYPE`, `%ROWTYPE` and `regproc`.
- **Rejected:** a check when a stored tree is loaded. It would break views whose readers lack `USAGE`.
- **Cost:** none. Existing definitions keep working.
- **Test:** `test_name_needs_usage_on_its_schema`, `test_stored_definition_needs_no_usage`.
