# A READ COMMITTED migration lost a row, or restored a deleted one

- **Found by:** Independent testing of certification, and a follow-up of open leads (models).
- **Symptom:** A block copied a table and dropped it. After five earlier queries, it committed a row that another client had deleted. With a
  cursor that a writing function had moved, it dropped a row that another client had inserted.
- **Cause:** Beyond four snapshots, `EarlierReads` files reads under the fourth. A row that was inserted after that one and deleted before the
  latest is absent from both. Separately, the end of a write gave its open scans no read-set. A read was also forgotten once a later
  statement wrote its key.
- **Fix:** A read-set keeps the latest commit of the rows that it has seen, and one after its snapshot is a conflict. Open scans
  continue in `query_reads`. `EarlierReads` keeps the reads of written keys.
- **Rejected, without code:** Comparing each query with the fourth snapshot when it is filed scans its rows twice more, in every long block.
- **Cost:** One comparison for each scanned row.
- **Tests:** `tests/cluster/transactions/test_read_committed_migrations.py`, `test_long_block_validates_deleted_row`.
