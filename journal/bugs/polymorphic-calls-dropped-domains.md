# Polymorphic calls dropped their argument's domain

- **Found by** comparisons with PostgreSQL in the [unreleased work](../unreleased-work.md).
- **Symptom:** a routine that returns `anyelement` returned a value that its argument's domain forbids, and `pg_typeof` named the base type. `json_populate_record` and its relatives skipped the constraints of a domain over a row type.
- **Cause:** overload resolution bound each polymorphic parameter to the base type.
- **Fix:** a routine's parameter stays bound to a domain while all its arguments have that domain, from [version 5](../version-5-rules.md) on. Built-in functions keep working on base types, except for the row that `json_populate_record` fills.
- **Cost:** a stored call records its argument types, so existing views and checks keep the base type until they are created again.
- **Found in the fix**, by independent testing (a model): `f(d, NULL)` got 23502 for a `NOT NULL` domain. PostgreSQL converts the literal too, unless it inlines an SQL function and never evaluates it. Such a call of an SQL function now binds the base type, as in 0.4.0, so an assignment still checks its result. See `test_null_literal_is_accepted_and_not_stored`.
- **Test:** `scripts/user_types.sql` and `test_domain_rules_start_with_version_5`.
