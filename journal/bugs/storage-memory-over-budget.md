# Open snapshots and wide rows took storage past the memory budget

- **Found by** independent testing of storage (a model).
- **Symptoms,** with a budget of 256 MiB: (a) 697 MiB with 30 open transactions; (b) 482 MiB after reading rows of 16 MiB; (c) 573 MiB while merging rows of 24 MiB.
- **Causes:** (a) a table that was sealed early stayed populated to its full size, and only its used part was counted. (b) Each of the block cache's 32 shards kept its newest block, of any size. (c) A merge held one block of every run, on every thread.
- **Fixes:** (a) retained tables free their unused pages. (b) A block larger than its shard is not cached. (c) A merge drops a wide block until its row is next, one step at a time rewrites wide rows, and the writer does not copy them. The first change alone still peaked at 338 MiB.
- **Cost:** merges read wide rows twice, on one thread.
- **Tests:** `test_open_snapshots_stay_within_memory_budget`, `test_block_cache_stays_within_memory_budget`, `test_merges_stay_within_memory_budget`, `CostTest.MergeOfRunsWithWideRowsKeepsTheNewestVersions`.
