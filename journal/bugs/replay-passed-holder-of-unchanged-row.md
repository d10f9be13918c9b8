# A replay passed the holder of a row that it left unchanged

- **Found by:** Independent testing of locks (a model).
- **Symptom:** At `READ COMMITTED`, an implicit transaction used a conditional upsert of a hot row as its mutex. It committed while a block held the row, and both issued one invoice number.
- **Cause:** The first execution changed the row, so it recorded no [unchanged row](unchanged-row-passed-its-holder.md). The replay left the row unchanged, and the sequencer compares only a replay's writes and references with the locks.
- **Fix:** `record_unchanged_row` declines such a replay, local or on the sequencer, and the request names the level. The transaction commits its first execution or loses.
- **Regression:** The first version declined at every level, although [the higher ones take no such lock](unchanged-row-above-read-committed.md). Independent testing (a model) measured ten times fewer commits of a hot conditional upsert across sites, and 40001 for replayable blocks.
- **From cluster version 6:** The sequencer [compares](unchanged-row-above-read-committed.md) a replay's unchanged rows with the locks, and declines none.
- **Cost:** Twelve clients on three nodes raised one high-water mark for 3 s, once for each case, on a busy machine. The upsert alone was no slower. With an insert in the same transaction, commits fell from 2,436 to 313. None failed. A block that needs such a replay gets 40001. `evening-sort` has no upsert.
- **Still open:** A node and a sequencer that both run 0.4.0 have the bug.
- **Tests:** `tests/cluster/transactions/test_read_committed_replay.py`.
