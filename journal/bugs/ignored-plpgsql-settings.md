# Settings of PL/pgSQL were accepted and ignored

- **Found by** reading the differences in PostgreSQL's regression suite.
- **Symptom:** `plpgsql.variable_conflict`, `extra_errors`, `extra_warnings` and `print_strict_params` had no effect. A list of values for an unsupported setting got 22023.
- **Cause:** their names have a dot, so they were stored as custom settings.
- **Fix:** any value but the default gets 0A000, and so does such a list.
- **Cost:** scripts that set them must stop doing so. A role's stored value gives a warning at login. A routine's stored clause is still ignored, but its dump does not restore until `ALTER ROUTINE ... RESET` removes it.
- **Test:** `schema_scripts/refusals.sql` and `test_only_list_parameters_take_several_values`.
