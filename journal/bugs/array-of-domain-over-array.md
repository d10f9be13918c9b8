# `ARRAY[x]` of a domain over an array was two-dimensional

- **Found** before release 0.4.0, which listed it as a known issue. PostgreSQL gives a one-dimensional array of the domain.
- **Symptom:** `cardinality` and subscripts gave other values. So did `ARRAY(SELECT x)`, and a cast of the constructor to `text[]`.
- **Cause:** a domain is its base type plus an OID, so the constructor took its values for subarrays.
- **Fix:** they are elements. The cast then gives PostgreSQL's result, from [version 5](../version-5-rules.md) on. Every form whose result is an array of such a domain gets 0A000, as the type's name already did.
- **Cost:** an error where PostgreSQL answers. An array whose elements are arrays needs a new stored format, and a type that names both levels. `ARRAY[x::int[]]` gives the former result, and stored definitions keep theirs.
- **Wrong guess:** that an error needs no version. A routine's body is analyzed again, so independent testing (a model) found an indexed table that refused all writes after the upgrade. The error now starts with version 5.
- **Failed attempt:** exempting only the routines that a stored expression calls. It missed a cast of the constructor, so a unique index admitted a duplicate, and it gave one function a result that depended on its caller.
- **Failed attempt:** the error only in routines that are defined from version 5 on, by a flag in their descriptors. A dump cannot carry that flag, so independent testing of upgrades (a model) found that a table whose check calls an earlier routine restored empty. Any error has that effect: the same text must run after a restore. Only the correct result can replace this one.
- **Dumps:** a view, index or check that a routine or release 0.4.0 had created with such a constructor got 0A000 in a restore. Its printed text now casts each value to the base type, which keeps the result (`test_dump_restores[subarrays_of_domain]`).
- **Still open:** every routine keeps the two-dimensional result, because an error there can leave rows undeletable. The correct result was not attempted: `Type` has one `domain_oid` and no level for it, and the value, key and wire formats take an array within an array for a dimension. See `test_check_gets_no_stacked_array_of_domain`.
- **Test:** `test_array_of_domain_over_array_is_unsupported`, `test_domain_rules_start_with_version_5` and `scripts/user_types.sql`.
