# Three tests failed against PostgreSQL 15.20

- **Found by** running the tests on a new Debian 12.
- **Symptom and cause:** 15.20 fails `@?` and `@@` on an undefined variable, where 15.18 took it for null. It puts an index key with `AT TIME ZONE` in parentheses of its own. It has one more function and two more settings, which Quorate did not know to refuse with 0A000.
- **Fix:** Quorate follows 15.20. Against 15.18, one test points the two operators at the equivalent functions, and one adds the parentheses to the expected text, so both compare as much as before.
- **Cost:** a stored expression with such a path now fails with 42704. No stored value or index entry changes.
- **Tests:** `test_operations_agree[jsonpath]`, `test_table_expressions_are_printed_as_in_postgres` and `test_whatever_is_missing_is_refused_as_unsupported`, each with both versions.

## Changes of row types

- **Symptom and cause:** 20 more cases failed. 15.20 refuses with 0A000 to rewrite a table, retype a field or validate a domain if a view, routine, trigger, constraint or index uses the type. 15.18 and Quorate accept that.
- **Rejected:** to list the message as a known difference. Each of the 12 random cases met it, and would then roll back the changes that it exists to compare. To refuse them too would break programs that follow the manual.
- **Fix:** the tests repeat such a statement on PostgreSQL while `pg_depend` lacks the rows of the named object. An index over the table's own row is dropped and created again; neither removing its dependencies nor clearing `indislive` hid it.
- **Remainder:** two statements now have their expected result in the case, as 15.18 gave it. One creates the refused constraint itself, and 15.20 cannot read the other's view. 100 random cases pass with 15.20.
