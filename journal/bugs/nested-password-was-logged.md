# A nested role statement showed its password

- **Found by** independent testing of guards (a model).
- **Symptom:** `DO $$ BEGIN CREATE USER ... PASSWORD ... END $$` was in the slow-query log and in `pg_stat_activity`.
- **Cause:** redaction looked only at the kind of the outermost statement.
- **Fix:** any statement whose text contains the start of a role statement and the word `PASSWORD` is redacted whole.
- **Rejected:** walking the tree. Bodies and dynamic statements are strings in it.
- **Cost:** such a statement is redacted even if it sets no password. A password that is a plain argument of a function is still a logged literal.
- **Test:** `test_nested_password_is_in_no_log_or_view`.
