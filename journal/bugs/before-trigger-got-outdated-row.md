# A BEFORE trigger got an outdated OLD

- **Found by:** Independent testing of certification (a model).
- **Symptom:** The trigger of row 1 changed row 2. That of row 2 archived the earlier value and returned NULL. PostgreSQL gives 27000.
- **Cause:** The row was checked only after its triggers, and not at all if one skipped it.
- **Fix:** It is checked before them too.
- **Test:** `test_before_trigger_gets_no_outdated_row` in `tests/cluster/routines/test_certified_routine_reads.py`.
