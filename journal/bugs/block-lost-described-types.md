# Only a block's first execution kept the described types

- **Found by:** Independent testing of statement descriptions (a model).
- **Symptom:** A block described an unnamed `INSERT`, another session changed the column from `bigint` to
  `float8`, and three executions stored 1500, 7.41e-321 and 7.41e-321.
- **Cause:** Each Sync dropped the bound descriptions, also in a block.
- **Fix:** They stay until the block ends.
- **Test:** `test_block_keeps_described_types`.
