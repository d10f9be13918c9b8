# A large unnamed description was dropped, and wrong values were stored

- **Found by:** Independent testing of binary parameters (a model).
- **Symptom:** A multi-row `INSERT` of asyncpg with `statement_cache_size=0` stored 7.41e-321 for 1500, if a
  type change committed during the driver's type lookup.
- **Cause:** The lookup's Sync dropped a description of over 256 KiB, or 8 KiB outside a block, because
  [descriptions were not charged](idle-descriptions-exceeded-memory-budget.md).
- **Fix:** Such a description is charged to the pool for the plans of prepared statements.
- **Left:** It is still dropped while that pool is full, and wrong values are then stored, as in every release.
  Independent testing (a model) showed it: `test_large_insert_beside_prepared_statements`, an expected failure.
  Not attempted: keeping hashes of the text and types, and giving 0A000 if the types differ.
- **Cost:** Until it is dropped, it leaves less room for those plans.
- **Test:** `test_large_description_outlasts_type_lookup`.
