# Uncommitted sequences discarded each other's blocks

- **Found by** independent testing of temporary tables (a model).
- **Symptom:** the serial columns of two blocks' new tables had gaps, also those of permanent tables. So did a sequence beside an uncommitted `RESTART`.
- **Cause:** a node kept one block of values for each OID, which these sequences share. Each call discarded the other's block. No value repeated, because a block serves only its own counter.
- **Fix:** a node keeps a block for each of the 64 most recently used counters of an OID.
- **Not chosen:** keying by the counter alone, which would leak an entry at every restart.
- **Tests:** `tests/cluster/schema/test_uncommitted_sequences.py`.
