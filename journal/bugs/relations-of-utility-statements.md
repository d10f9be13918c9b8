# Utility statements protected all tables or none

- **Found by** independent testing of routines, conflicts and field cases (a model).
- **Symptom:** a trigger of a nested `TRUNCATE` dropped another target, and the node aborted. Under a client's `COPY` or `TRUNCATE`, a trigger could change no table at all (55006). `DROP TABLE` discarded pending deferred triggers.
- **Cause:** a running utility portal counted as using every relation, and a nested statement has no portal. `DROP` did not look for pending triggers.
- **Fix:** `TRUNCATE` and `COPY` register their relations, with the neighbours by foreign key if they write. `DROP` refuses a table with pending triggers.
- **Cost:** none.
- **Test:** `test_relations_in_use.py`.
