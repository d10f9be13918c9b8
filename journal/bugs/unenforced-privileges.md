# Several privileges were not enforced

- **Found by** independent testing of transactions, SQL, guards and clients (a model).
- **Symptom.** A former member kept writing as a role by ending each transaction with `SET LOCAL ROLE NONE`. An upsert through a view updated and returned rows that the view hides. Sequence calls and DDL ignored a revoked schema `USAGE`, and `search_path` did not skip such a schema. `ON CONFLICT ON CONSTRAINT`, `MERGE ... DO NOTHING`, `RETURNING tableoid` and `OWNER TO` needed too little.
- **Cause.** Membership was checked once, for the role at the commit. The other checks were missing.
- **Fix.** Each write checks the membership when it is authorized, and its commit certifies that look-up. The conflicting row must satisfy the views' conditions (55000). `USAGE` is checked wherever a client names a relation, also in a cached plan, but not for the names inside stored definitions. A transaction depends on the schemas that its search path skipped.
- **Cost.** A former member gets 42501 at the statement instead of at the commit.
- **Test.** `tests/cluster/security/test_privilege_checks.py`.
