# Locks that were taken again deadlocked with a block in the same order

- **Found by** a long run of the promise checks: one transfer between accounts got 40P01 during a pause of the sequencer, although all use ascending keys. The short run in `make test` has the same workload.
- **Cause:** a block requested all of its lost locks at once. It waited for an earlier row while it held a later one, which that row's new holder requested next. The record does not show the rows of the failed transfer, so this cause is inferred; the test shows the same error.
- **Fix:** those requests do not wait. At the first refusal, the block releases the later locks, and takes the rest one after another.
- **Cost:** from that refusal on, a round trip for each lock request.
- **Checked** by independent testing of failovers (a model): 53 such errors in 4,110 commits before, and none in 9,530 after.
- **Also seen:** with a fault every second, 4 such errors in 12,026 commits, each at a block's first row. See [abandoned-locks-deadlocked.md](abandoned-locks-deadlocked.md).
- **Test:** `test_reacquisition_keeps_the_order_of_locks`.
