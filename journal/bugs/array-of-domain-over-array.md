# `ARRAY[x]` of a domain over an array was two-dimensional

- **Found** before release 0.4.0, which listed it as a known issue. PostgreSQL gives a one-dimensional array of the domain.
- **Symptom:** `cardinality` and subscripts gave other values. So did `ARRAY(SELECT x)`, and a cast of the constructor to `text[]`.
- **Cause:** a domain is its base type plus an OID, so the constructor took its values for subarrays.
- **Fix:** they are elements. The cast then gives PostgreSQL's result, from [version 5](../version-5-rules.md) on. Every form whose result is an array of such a domain gets 0A000, as the type's name already did.
- **Cost:** an error where PostgreSQL answers. An array whose elements are arrays needs a new stored format, and a type that names both levels. `ARRAY[x::int[]]` gives the former result, and stored definitions keep theirs.
- **Wrong guess:** that an error needs no version. A routine's body is analyzed again, so independent testing (a model) found an indexed table that refused all writes after the upgrade. The error now starts with version 5.
- **Failed attempt:** exempting only the routines that a stored expression calls. It missed a cast of the constructor, so a unique index admitted a duplicate, and it gave one function a result that depended on its caller.
- **Routines:** the rule belongs to the routine, so its result is the same for every caller. One that is defined under the rules of version 5 records that, and gets the error; no stored row can depend on its former result. So do `DO` blocks, and the views and indexes that any routine creates. See `test_check_gets_no_stacked_array_of_domain`.
- **Still open:** an earlier routine keeps the two-dimensional result until its body changes, because both an error and another result would break the indexes that call it.
- **Test:** `test_array_of_domain_over_array_is_unsupported`, `test_domain_rules_start_with_version_5` and `scripts/user_types.sql`.
