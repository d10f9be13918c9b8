# Online changes and open READ COMMITTED blocks

- **Found by:** Independent testing of schema changes (a model).
- **Tests:** `tests/cluster/schema/test_online_changes_beside_blocks.py`, which expects the open case to fail.

A commit is certified against its table's descriptor, so every commit of an online change aborted the open writers, unless it waited for an instant without any.

## The removal of a failed change aborted the open writers

- **First fix:** It waits as the start and the end of a change do, for a foreign key also on the parent. A transaction of its own holds the lock, so that the wait can time out
  while the removal's commit cannot. That transaction at first waited for the locks of the block that had run `CREATE INDEX`; it now has the same owner.
- **What that left:** A block that was still open after 5 s, or 1 s after a cancellation, got 40001. An unbounded wait would let one idle block make a failed unique index reject every other session's valid rows.
- **Fix:** A block compares the two descriptors when it meets a new version (`classify_catalog_change`). It continues if they differ only by removed pending changes and finished scans. Its commit omits the writes to discarded storage, and is submitted again if the change was ordered just before it.

## Overlapping blocks of over 1 s keep a change waiting (open)

A commit is certified against one version of its table's definition, so each of the change's two commits needs an instant without an open writer.
Let blocks of duration d always overlap. Such an instant then exists only if a new block is delayed until all open ones have ended, which takes up to d.
The manual bounds that delay at 1 s. No code was tried for these:

| Option | Verdict |
|---|---|
| Let the time in the queue keep doubling | The change ends, but a writer waits for the longest open block. That gives up the bound |
| Abort the open blocks after some attempts | Trades the wait for 40001 |
| Let a block survive the new definition, and wait for the older blocks before the scan | PostgreSQL's way, and the only one that keeps both promises. It needs cluster version 5, a comparison of descriptors at each refresh and commit, proof that the block has held its table's lock since before the change, and the same wait on a node that takes the change over. A mistake leaves an index without some rows |
