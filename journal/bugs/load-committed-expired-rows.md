# A load beyond 1 GiB committed with most rows expired

- **Found by** independent testing of table storage (a model).
- **Symptom:** a block copied 280,000 rows into a table with a `ttl` of 20 s, and committed after 23 s. It succeeded, and 16,831 rows remained. Below 1 GiB it gets 40001.
- **Cause:** the deadline was certified as a write expiry, which lapses if no buffered write has it. The load's rows are commits of other transactions, and its own first rows are in discarded storage.
- **Fix:** the load hands its earliest deadline to `RowDeadlines::adopt_rows`, which certifies it like that of a row that was read. A later `SET (ttl)` in the block had the same gap, and converts and certifies that deadline too. A `ttl_column` is exempt, because overdue rows are legal input.
- **Cost:** one more pass over each batch of a table with a `ttl`. The deadline stays certified after a rollback to a savepoint before the load.
- **Test:** `test_load_that_commits_after_ttl_conflicts`.
