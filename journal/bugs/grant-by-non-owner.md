# `GRANT` by a non-owner failed where PostgreSQL warns

- **Found by** generated comparisons with PostgreSQL in the [unreleased work](../unreleased-work.md).
- **Symptom:** a role that holds a privilege on another's object got 42501 from `GRANT` or `REVOKE`. With `ALL TABLES IN SCHEMA`, one such table failed the statement for the role's own tables too.
- **Cause:** only ownership was checked.
- **Fix:** such an object is skipped with the warning 01007 or 01006. A role without any privilege on it still gets 42501.
- **Cost:** none.
- **Test:** `test_privilege_change_by_grantee_only_warns`.
