# Naming an enum needed no USAGE on its schema

- **Found by** a review of the privilege checks (a model).
- **Symptom.** A role without `USAGE` on a schema could cast to its enums and use them for columns.
- **Cause.** Type names were resolved without a check, because stored definitions are bound the same way.
- **Fix.** A qualified type name that a client writes requires `USAGE`, also through a cached plan. Stored definitions do not. A later review found that `regtype` input and `to_regtype` still needed none; they now do.
- **Cost.** Such roles need the grant, as in PostgreSQL.
- **Test.** `tests/cluster/security/test_type_privileges.py`.
