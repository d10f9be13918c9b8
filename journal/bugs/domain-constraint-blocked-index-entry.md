# A new domain constraint made an indexed row undeletable

- **Found by** independent testing of migrations and schema changes (a model).
- **Symptom:** `DELETE` and `UPDATE` got 23514 for a row whose index expression casts to the domain.
- **Cause:** the old entry's key is computed again, under the new constraint.
- **Fix:** `encode_existing_key` repeats the computation without the domains' constraints after one of them has failed. That repetition cannot write, or a function could store an unchecked value.
- **Rejected:** always skipping the constraints. A function whose handler catches their errors would then give another key than at the insertion.
- **Cost:** none.
- **Test:** `test_rows_stay_usable_after_new_domain_constraint`.
