# Nodes of 0.3.0 deleted rows early and admit duplicates (partly open)

Found by independent testing of upgrades and of suspected failures (models). Both concern [tables inherited from 0.1.0](../inherited-tables.md) during a rolling upgrade, and the defect is in the old node's own code.

## A new `ttl` (fixed)

**Symptom.** `SET (ttl = '90 days')` through a node of 0.3.0 left 1,216 of 50,000 rows that were seconds old.

**Cause.** That release subtracts the suspended `ttl` from deadlines that are not yet verified.

**Fix.** It refuses a `ttl` on a table that a foreign key references, and judges that by a list in the descriptor. While a table is unverified, the list has the table itself, without a constraint. No write and no dump changes.

| Rejected | Reason |
|---|---|
| A lock on the keys of `ttl` changes | Ends with the upgraded node, which is when verification stops too |
| A `ttl_column` option that names no column | The old node's dump would not restore |
| A further offset on the old rows, removed at the end | An index or rewrite that is built meanwhile would store the offset |

**Cost.** Until the table is verified, an old node gives 0A000 for a change of its options. A cluster that returns to 0.3.0 before then needs two more statements.

**Test.** `test_shorter_ttl_through_previous_release_keeps_unverified_rows`.

## Duplicates (open)

Duplicates that 0.1.0 admitted share one entry. An old node removes it with either row, and then admits that key again.

**Attempt.** An old node reads only the index and the descriptor, and removes any entry that a deleted row computes. So no stored entry can stop it, and only a descriptor that fails its writes can. `CHECK (strpos(version(), ' 0.3.') = 0) NOT VALID`, added through the upgraded node of a mixed cluster, did stop the duplicate with 23514. It also refused every other insert and update of the table through the old nodes, which breaks the promise that a rolling upgrade keeps committing.

The check cannot be limited to the affected keys while the index is unverified, because finding them is the verification. Afterwards it could list the recorded duplicates, but their number has no bound, and a descriptor has one; that variant was not built.

The log tells the operator to delete the duplicates and create the index again, which ends the defect on every node. `test_mixed_cluster_admits_no_further_duplicate` is an expected failure.
