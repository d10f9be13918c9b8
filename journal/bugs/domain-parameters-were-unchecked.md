# A parameter that was declared with a domain had its base type

- **Found by** independent testing of [the fix for drivers](driver-parameters-and-domains.md) (a model).
- **Symptom:** `SELECT $1` returned a value that violates the domain. `pg_typeof($1)` and the choice among overloads saw the base type. `PREPARE` lost the domain altogether, and with it the rounding of a `numeric` one.
- **Cause:** the plan kept only the base type, so that each conversion to the domain would check the value.
- **Fix:** the parameter has the domain, and each execution first checks its value.
- **Rejected:** a check at Bind. A retry or a `READ COMMITTED` execution can have a later catalog, whose constraints no conversion would check any more.
- **Cost:** such a statement is not replayed at the sequencer, because a request names only base types.
- **Test:** `tests/cluster/queries/test_domain_parameters.py`.
