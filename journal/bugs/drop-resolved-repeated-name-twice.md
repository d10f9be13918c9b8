# DROP of a repeated name failed, or dropped a second object

- **Found by** independent testing of schema changes (a model), and a review of its lead (a model).
- **Symptom.** `DROP INDEX i, i`, and the same for types and schemas, reported a missing object. If a later schema of the search path had an index or type of that name, it was dropped too, under `CASCADE` with the columns of that type. PostgreSQL drops the first object once.
- **Cause.** Each name was resolved after the previous object had been dropped.
- **Fix.** All names are resolved first, as they already were for tables, views and sequences.
- **Cost.** None.
- **Test.** `test_script_matches_postgresql[drop_*_named_twice]`.
