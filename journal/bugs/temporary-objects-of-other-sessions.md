# Other sessions reached a session's temporary objects

- **Found by** a review of the recorded limits (a model).
- **Symptom.** With the schema's full name, another session of the same role, or a superuser, read, changed and dropped them.
- **Cause.** The schema grants `USAGE` to every role, because its session may change roles, and privileges know no sessions.
- **Fix.** The catalog refuses a name in a temporary schema that the search path lacks, and a session's path has only its own. A plan and the sequence functions check the same, since a standard body or an OID needs no name. `regclass` and its kin still resolve, because monitoring queries pass every listed table to the size functions. `VACUUM` and `ANALYZE` of the database skip those tables.
- **Cost.** A superuser can drop only the whole schema of another session, where PostgreSQL also lets it drop one table.
- **Test.** `test_no_other_session_reaches_temporary_object`.
