# A cursor whose FETCH returned no row held wide rows outside the memory budget

- **Found by** independent testing of queries (a model).
- **Symptom.** 60 cursors over `NOT EXISTS` on rows of 8 MiB took 498 MiB under a budget of 256 MiB.
- **Cause.** [The memory check](cursors-held-wide-rows.md) followed only result rows, and a finished cursor keeps the blocks of scans that stopped early.
- **Fix.** The check also follows the end of a read.
- **Cost.** Such a `FETCH` can get 53200.
- **Test.** `test_cursors_on_different_wide_rows_stay_within_memory_budget[empty_result]`.
