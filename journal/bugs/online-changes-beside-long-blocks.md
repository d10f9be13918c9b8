# Online changes and open READ COMMITTED blocks

- **Found by:** Independent testing of schema changes (a model).
- **Tests:** `test_online_changes_beside_blocks.py`, which expects the open case to fail, and `test_blocks_across_online_changes.py`, in `tests/cluster/schema`.

A commit is certified against its table's descriptor, so every commit of an online change aborted the open writers, unless it waited for an instant without any.

## The removal of a failed change aborted the open writers

- **First fix:** It waits as the start and the end of a change do, for a foreign key also on the parent. A transaction of its own holds the lock, so that the wait can time out
  while the removal's commit cannot. That transaction at first waited for the locks of the block that had run `CREATE INDEX`; it now has the same owner.
- **What that left:** A block that was still open after 5 s, or 1 s after a cancellation, got 40001. An unbounded wait would let one idle block make a failed unique index reject every other session's valid rows.
- **Fix:** A block compares the two descriptors when it meets a new version (`classify_catalog_change`). It continues if they differ only by removed pending changes and finished scans. Its commit omits the writes to discarded storage, and is submitted again if the change was ordered just before it.

## Overlapping blocks of over 1 s kept a change waiting

If blocks of duration d always overlap, an instant without one exists only if a new block is delayed by up to d. The manual bounds that delay at 1 s, and aborting the blocks only trades the wait for 40001.

**Fix.** The change still tries to exclude the writers. It gives that up once it has waited for the present blocks, and they or the queue have taken 1 s. For a new index or `CHECK`, it then commits with an *admission key*:

1. A block continues past the new index only if that key exists, and certifies the key from then on.
2. No step scans while the key exists. One step waits for the present blocks, and the next removes the key.

So every row without an entry is committed before the scan's first snapshot, or never. Certification alone ensures that. Locks only spare the blocks a conflict, so a takeover or a failover cannot leave the index incomplete.

These cases would have been wrong:

| Case | Rule |
|---|---|
| A routine moves its statement to a snapshot with the new index, and the old plan then updates a row that has an entry | The statement runs again, or gets 40001 |
| A commit's revalidation passes the new index without certifying the key | It treats the change as a conflict, and the snapshot is refreshed instead |
| A block's first write to the table takes its lock after the change has listed the holders | Only the reads of finished or locked statements are renewed, so this one runs again |
| `ALTER DOMAIN` and the rules of cluster version 5 write an equal descriptor to force a conflict | The header and the recent changes are checked for them |
| A block with `LOCK TABLE`, or with a schema statement of its own, which conflicts through the header | The change waits for the table's first key instead. The schema statement locks that key for each written table |
| The exclusion is taken at the statement, and the client delays its Sync | The key is always written, and the commit omits it if the exclusion succeeds |

**Cost.** Such a change waits for the open blocks three times instead of twice. Each statement of a block with writes copies the keys of the schema objects that the block has used.

## Open: the other online changes

They still need an instant without a writer. In PostgreSQL, all but the last make writers wait without a bound.

| Change | Obstacle |
|---|---|
| A foreign key | An admitted block adds a child without locking its parent. A later block that has already deleted that parent can commit after the scan |
| A rewrite or a primary key | Its end replaces the storage and the row format that the block's writes and locks refer to |
| `SET NOT NULL` | Its end erases the constraint, so an admitted block could not tell success from removal |
| `CREATE INDEX` in a block | Its publication is that block's commit, which waits as any other schema change does |
| `DROP INDEX CONCURRENTLY` | A block may validate its search for children in that index at its commit |

## A regression

Independent testing (a model) let an admitted block move an orphan to another primary key while its foreign key was being validated. The scan passed both keys, and the constraint became valid. A writer checks a moved row only once it knows of the validation, so that change is not compatible and waits for the blocks, as before. `test_validation_of_foreign_key_waits_for_later_block` shows it.
