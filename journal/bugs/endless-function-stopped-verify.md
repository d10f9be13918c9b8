# One indexed function stopped every comparison

- **Found by** independent testing of guards (a model).
- **Symptom:** an endless function occupied the comparison's thread even after its table was dropped. A failing one made `verify` skip the indexes of all tables.
- **Cause:** the check had no limit, and one handler for all tables.
- **Fix:** the time limit of [`MaintenanceScope`](../maintenance-scope.md), an error for each index, and a check each second whether the table still exists.
- **Cost:** an index whose function averages over 100 ms per row is reported as not checked.
- **Test:** `test_verify_reports_endless_function_and_checks_other_indexes`.
