# A second Describe in a block replaced the types, and wrong values were stored

- **Found by:** Independent testing of statement descriptions (a model).
- **Symptom:** With asyncpg 0.27 and `statement_cache_size=0`, a block's `INSERT` with an enum parameter
  stored 7.41e-321 for 1500 beside a change from `bigint` to `float8`.
- **Cause:** The driver describes the statement again after its type lookup, but encodes from the first
  description. That one came from a snapshot older than the block's. PostgreSQL holds the table's lock.
- **Fix:** In a block, a second Describe before the first Bind restores the described types if a binary
  format differs, or gives 0A000 for changed result types.
- **Left:** Outside a block, the lookup's Sync ends the transaction, and PostgreSQL's lock too.
- **Test:** `test_second_describe_in_block_keeps_types`.
