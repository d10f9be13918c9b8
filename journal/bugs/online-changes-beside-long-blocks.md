# Online changes and open READ COMMITTED blocks

- **Found by:** Independent testing of schema changes (a model).
- **Tests:** `tests/cluster/schema/test_online_changes_beside_blocks.py`, which expects the open case to fail.

## The removal of a failed change aborted the open writers

- **Cause:** It changed the table's definition without waiting for them.
- **Fix:** It waits as the start and the end of a change do, for a foreign key also on the parent. A transaction of its own holds the lock, so that the wait can time out
  while the removal's commit cannot.
- **Missed at first:** That transaction waited for the locks of the block that had run `CREATE INDEX`. It now has the same owner.
- **Cost:** The statement's error comes up to 5 s later, or 1 s after a cancellation. A block that is still open then is aborted: until the removal, a failed unique index keeps rejecting rows.
- **Open:** That abort. Waiting without a bound was rejected by reasoning: one idle block would then make a failed unique index or `CHECK` reject every other session's valid rows, with errors that no client retries. Letting the block survive the removal would commit its entries into discarded storage. It needs the comparison of descriptors below, at each refresh, statement validation, lock recovery and commit.

## Overlapping blocks of over 1 s keep a change waiting (open)

A commit is certified against one version of its table's definition, so each of the change's two commits needs an instant without an open writer.
Let blocks of duration d always overlap. Such an instant then exists only if a new block is delayed until all open ones have ended, which takes up to d.
The manual bounds that delay at 1 s. No code was tried for these:

| Option | Verdict |
|---|---|
| Let the time in the queue keep doubling | The change ends, but a writer waits for the longest open block. That gives up the bound |
| Abort the open blocks after some attempts | Trades the wait for 40001 |
| Let a block survive the new definition, and wait for the older blocks before the scan | PostgreSQL's way, and the only one that keeps both promises. It needs cluster version 5, a comparison of descriptors at each refresh and commit, proof that the block has held its table's lock since before the change, and the same wait on a node that takes the change over. A mistake leaves an index without some rows |
