# A `ttl` that no other client saw deleted rows

- **Found by** independent testing of schema changes and of transactions (models), and a review of the documented limits.
- **Symptom:** a block that shortened and then lengthened a `ttl`, or a statement that retyped the `ttl_column` and lengthened the `ttl`, lost the rows. An index built in a block after `RESET` and `SET` lost its entries. A first `ttl` in a long block removed rows that others had just inserted. A long transaction committed rows that had already expired.
- **Cause:** the transaction and storage tested liveness after every change. A provisional index copied the committed deadlines, and missed the block's earlier changes. A first `ttl` fixed one deadline at the statement, for all rows up to the commit. Written deadlines were not certified.
- **Fix:** inside the transaction, changes convert deadlines and remove nothing, also among its own later writes. A commit's second change of a prefix carries the least time, so storage applies it to every row that the first one converted; released nodes read it the same way. A provisional index repeats the block's changes. A first `ttl` locks the table. A written deadline without `ttl_column` is certified.
- **Failed attempt:** the first fix certified a deadline only when it was written. Independent testing showed that a later, shorter `ttl` in the block escaped; the change now certifies the block's own rows again.
- **Rejected:** storing one composed change. A conversion rounds the start time, so an index entry that was converted twice could differ from its row.
- **Cost:** a block no longer sees the effect of its own shorter `ttl`. A first `ttl` makes writers wait for its commit. A transaction that outlasts the `ttl` of its rows gets 40001.
- **Tests:** `TtlTest.OnlyTheCommittedTtlExpiresRows`, `ChangeRevivesNoExpiredRowOfItsOwnTransaction`, `ProvisionalIndexFollowsTheChangesOfItsBlock`, `CommitFailsAfterTheDeadlineOfItsRow`, and the expiry cases of `tests/regressions`.
