# A default called another overload after its column was retyped

- **Found by** independent testing of migrations (a model).
- **Symptom:** a default `fee(5)` was bound to `fee(anyelement)`. After `fee(int)` was created and the column became `bigint`, new rows got the result of `fee(int)`.
- **Cause:** a change of type printed the default and resolved that text again.
- **Fix:** an expression that reads no retyped column keeps its tree, and gets only a new conversion. A check or index over the column is still resolved again, as in PostgreSQL.
- **Cost:** none.
- **Test:** `default_keeps_its_function_when_retyped` in `type_cases/definitions.sql`.
