# Rails' schema dump lost some defaults

- **Found by** independent testing of migrations (a model).
- **Symptom.** `schema.rb` omitted `DEFAULT CURRENT_TIMESTAMP`, `CURRENT_DATE`, `1e3` and `5::int`, so a database loaded from it stored NULL.
- **Cause.** ActiveRecord matches the printed default against PostgreSQL's forms. The deparser prints SQL value functions in lower case, and numbers as they were written.
- **Fix.** Printed definitions have those functions in upper case. A default that is a number with an exponent or a cast is printed as in PostgreSQL. The stored text is unchanged.
- **Test.** `tests/cluster/schema/test_printed_defaults.py`.
