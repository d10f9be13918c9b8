# A new built-in function hid a user's function

- **Found by** independent testing of upgrades (a model).
- **Symptom.** A database of 0.5.0 had its own `similarity(text, text)`, which an indexed function called. On upgraded nodes that call meant the function of `pg_trgm`, so the index missed rows and admitted duplicates.
- **Cause.** A quoted body is resolved at each use, and a built-in function precedes the search path.
- **Fix.** A call is first resolved without the functions of cluster version 6. That result stands if it is a user's routine, and neither it nor the call has a type of that version. A printed call of the hidden function names `pg_catalog`. New types need no such rule: 0.5.0 already refused their names with 0A000.
- **Rejected.** A mark on the routines that precede the upgrade: a dump cannot carry it, so a restore would change the results. Switching with the cluster version and verifying the indexes: programs that follow the manual would still get other results.
- **Cost.** In PostgreSQL, a function such as `is_normalized(text, text)` of `pg_catalog` wins over a user's. Here it does not.
- **Tests.** `test_routines_named_like_builtins.py`.
