# A routine of another schema aborted the callers of its namesake

- **Found by:** Independent testing of routines and checking of histories (models).
- **Symptom:** Creating, replacing or dropping `tenant_b.book()` gave 40001 to the open writers that had called `tenant_a.book()`.
- **Cause:** A look-up certified one name key for all schemas, and the descriptor of every routine with that name.
- **Fix:** It certifies one key for each schema of the search path, and the routines in those schemas. A schema change writes both kinds of key.
  Earlier releases write only the common one, so the look-up changes with `has_version_5_rules`.
- **Tests:** `tests/cluster/routines/test_routines_in_other_schemas.py`.
