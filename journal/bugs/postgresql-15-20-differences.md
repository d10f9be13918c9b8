# Three tests failed against PostgreSQL 15.20

- **Found by** running the tests on a new Debian 12.
- **Symptom and cause:** 15.20 fails `@?` and `@@` on an undefined variable, where 15.18 took it for null. It puts an index key with `AT TIME ZONE` in parentheses of its own. It has one more function and two more settings, which Quorate did not know to refuse with 0A000.
- **Fix:** Quorate follows 15.20. Against 15.18, one test points the two operators at the equivalent functions, and one adds the parentheses to the expected text, so both compare as much as before.
- **Cost:** a stored expression with such a path now fails with 42704. No stored value or index entry changes.
- **Tests:** `test_operations_agree[jsonpath]`, `test_table_expressions_are_printed_as_in_postgres` and `test_whatever_is_missing_is_refused_as_unsupported`, each with both versions.
