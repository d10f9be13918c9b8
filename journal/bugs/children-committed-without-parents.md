# Children committed without their parents

- **Found by:** Independent testing of isolation, certification and schema changes (models).
- **Tests:** `tests/cluster/locks/test_parent_protection.py`, `test_validation_in_block.py`, `test_parent_delete_validates_rows_behind_prefix_index`.

| Symptom | Cause | Fix |
|---|---|---|
| A `READ COMMITTED` delete missed a row that had become its child | The search recorded only its index range. If the index has a prefix of the key, the update rewrites no entry | It also records the rows that it has rejected |
| A trigger of `COPY` or `COMMIT` ran `LOCK TABLE`, and its statement locked no parent | No view pinned the snapshot, and moving it dropped the statement's requests | A nested frame pins the snapshot |
| An autocommit statement changed a unique key under `FOR KEY SHARE`, or replaced the row | Its write-set has only a put | The claim lists such rows as a cover, whose keys every sequencer already checks as removals |
| `VALIDATE CONSTRAINT` in a block passed a concurrent orphan | It assumed that writers enforce the committed constraint, although the block had rewritten the parent, removed one as a replica, or enabled its triggers | In those cases it locks the table and certifies its scan |

Widening the search alone would have made an audited delete run 64 times beside updates of other children. So a search is now
compared only if a lock that can have had another holder follows the snapshot. That also ends a false 40001 at the commit of a
delete that archives into a table without a primary key.

- **Rejected, without code:** Locking a row before changing its unique key costs every such statement a round trip, and its replay.
- **Cost:** A `COPY` whose trigger locks a table gets 40001 if what it then read has changed. A change of a unique key waits for `FOR KEY SHARE`.
