# `SET CONSTRAINTS` with a name conflicted with every schema change

- **Found by:** Independent testing of routines (a model).
- **Symptom:** After a trigger had run `SET CONSTRAINTS name DEFERRED`, an unrelated `CREATE TABLE` of another session gave its block 40001.
- **Cause:** Constraint names have no catalog key, so the look-up listed all relations, which the commit certifies as a read of the whole catalog.
- **Fix:** The search is not reported. The transaction depends on the tables that have the name, and on the whole catalog only if none has.
  A constraint of that name that another session adds to another table keeps its own timing, as it would after a later `ALTER TABLE`.
- **Tests:** `tests/cluster/routines/test_set_constraints_in_triggers.py`.
