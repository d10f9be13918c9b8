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

## An attempt at both, undone

Commit 0cc97db1 let a block compare the two descriptors, and continue if they differed only by removed pending changes and finished scans. With cddabcb0, a new index or `CHECK` committed beside overlapping blocks, together with an admission key. Those blocks certified the key, and the scan began only after its removal. Index builds then ended in 9 to 19 s beside six writers with blocks of 1.2 to 2.2 s.

Independent testing (a model) found no wrong index entry, but two regressions:

- An admitted block moved an orphan to another primary key while its foreign key was being validated, and the constraint became valid. Writers check a moved row only once they know of the validation. Commit 38874ff2 fixed that.
- After any block of over 1 s, a build aborted blocks for which it used to wait: those whose writes had read the catalogs, as with `pg_get_serial_sequence`, and those with an unfetched cursor over a writing function.

Both commits were undone. The second regression had no sure fix, mixed releases were untested, and a mistake in this mechanism breaks a constraint, whereas the bug only makes a change time out. The first commit had been tested independently only together with the second.

That design needed these rules:

| Case | Rule |
|---|---|
| A routine moves its statement to a snapshot with the new index, and the old plan then updates a row that has an entry | The statement runs again, or gets 40001 |
| A commit's revalidation passes the new index without certifying the key | It treats the change as a conflict, and the snapshot is refreshed instead |
| A block's first write to the table takes its lock after the change has listed the holders | Only the reads of finished or locked statements are renewed, so this one runs again |
| `ALTER DOMAIN` and the rules of cluster version 5 write an equal descriptor to force a conflict | The header and the recent changes are checked for them |
| A block with `LOCK TABLE`, or with a schema statement of its own, which conflicts through the header | The change waits for the table's first key instead. The schema statement locks that key for each written table |
| The exclusion is taken at the statement, and the client delays its Sync | The key is always written, and the commit omits it if the exclusion succeeds |

It did not cover these changes:

| Change | Obstacle |
|---|---|
| A foreign key | An admitted block adds a child without locking its parent. A later block that has already deleted that parent can commit after the scan |
| A rewrite or a primary key | Its end replaces the storage and the row format that the block's writes and locks refer to |
| `SET NOT NULL` | Its end erases the constraint, so an admitted block could not tell success from removal |
| `CREATE INDEX` in a block | Its publication is that block's commit, which waits as any other schema change does |
| `DROP INDEX CONCURRENTLY` | A block may validate its search for children in that index at its commit |

## A cancel request does not shorten the removal's wait

The same testing measured 5 s instead of 1 s. By reading, reporting the cancellation clears the flag that `remove_change` tests, so only `statement_timeout` gets the shorter wait. No fix was tried. `tests/cluster/schema/test_cancelled_online_change.py` is an expected failure.
