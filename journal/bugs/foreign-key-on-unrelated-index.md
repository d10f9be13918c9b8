# A foreign key was dropped with an unrelated index

- **Found by** independent testing of schema changes (a model).
- **Symptom:** a key that referenced a primary key was dropped by `DROP CONSTRAINT ... CASCADE` of a redundant `UNIQUE`, and orphans were then accepted.
- **Cause:** the key took the first index with its columns, also when it named none and so meant the primary key.
- **Fix:** without a column list it depends on the primary key's index, and with one on the oldest index that fits, as in PostgreSQL. Existing keys keep their index.
- **Test:** `tests/cluster/schema/test_foreign_key_dependencies.py`.
