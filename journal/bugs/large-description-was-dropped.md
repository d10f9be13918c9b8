# A large unnamed description was dropped, and wrong values were stored

- **Found by:** Independent testing of binary parameters (a model).
- **Symptom:** A multi-row `INSERT` of asyncpg with `statement_cache_size=0` stored 7.41e-321 for 1500, if a
  type change committed during the driver's type lookup.
- **Cause:** The lookup's Sync dropped a description of over 256 KiB, or 8 KiB outside a block, because
  [descriptions were not charged](idle-descriptions-exceeded-memory-budget.md).
- **Fix:** Such a description is charged to the pool for the plans of prepared statements.
- **Left:** It is still dropped while that pool is full. No test has this case.
- **Cost:** Until it is dropped, it leaves less room for those plans.
- **Test:** `test_large_description_outlasts_type_lookup`.
