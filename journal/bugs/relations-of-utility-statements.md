# Utility statements protected all tables or none

- **Found by** independent testing of routines and field cases (a model).
- **Symptom:** a trigger of a nested `TRUNCATE` dropped another target, and the node aborted. Under a client's `COPY` or `TRUNCATE`, a trigger could change no table at all (55006).
- **Cause:** a running utility portal counted as using every relation, and a nested statement has no portal.
- **Fix:** `TRUNCATE` and `COPY` register their relations, with the neighbours by foreign key if they write. A look-up of a missing relation or schema is now an internal error of the statement, not an assertion.
- **Cost:** none.
- **Test:** `test_relations_in_use.py`.
