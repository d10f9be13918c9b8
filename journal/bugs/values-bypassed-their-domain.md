# Values bypassed their domain

- **Found by** independent testing of schema changes and query results (a model).
- **Symptom:** `UPDATE ... FROM (VALUES (5::grams), (-5))` stored -5, and the table then restored without rows. `NULLIF`, and `SET c = DEFAULT` through a view, stored NULL in a `NOT NULL` domain. A default skipped the domain that its column had joined, and a generated column was dropped with the domain that it had left. `CREATE OR REPLACE` changed a domain unnoticed. A writer that copied a value committed past a new constraint. An identity column with a domain failed an assertion.
- **Cause:** `Type::operator==` ignored the domain, so relabeling an expression kept it, and the next cast seemed unnecessary. A copy has no cast, so its writer never read the domain's descriptor.
- **Fix:** the comparison includes the domain; three uses that concern only the representation compare base types. `NULLIF` has the base type. Validating a domain writes the descriptor of each table that has it, and locks it, like a new `CHECK`. An identity or a sequence refuses a domain. Loading a default corrects a conversion that 0.4.0 left outdated.
- **Rejected:** checking every written value again. It would run users' functions twice, and refuse rows that a `NOT VALID` constraint leaves alone in PostgreSQL.
- **Failed attempt:** refusing a recursive query whose second term drops a domain, as PostgreSQL does. Built-in functions return base types here, so that refused `path || id`, which PostgreSQL accepts. Such a query is now analyzed again, with base types for those columns. Doing so for all of its columns chose other overloads.
- **Cost:** as in PostgreSQL, the NULL of an outer join or an empty subquery keeps its domain unchecked.
- **Tests:** `type_cases/domains.sql`, the tests of domains in `test_concurrent_type_changes.py`, `test_definitions_follow_their_types_after_the_upgrade`.
