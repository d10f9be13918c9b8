# Index entries of release 0.1 refused rows before the upgrade's pass

- **Found by** a test of the upgrade (a model).
- **Symptom.** Release 0.1 had stored entries of a unique index on `float8::text` under `extra_float_digits = 0`. Until [the pass](tables-of-the-first-release.md) reached them, the key of a deleted row gave 23505, even on an empty table.
- **Cause.** A deletion computes the key under the default settings, and so misses the stored entry. The unique check tested only that an entry exists.
- **Fix.** If the index depends on a setting, the check overwrites an entry whose row is absent or is the row being written. The entry is a certified read and a write, so of two transactions that overwrite it, or one and a step of the pass, only one commits. Six clients on three nodes raced for each of 3,000 such keys, in a mixed cluster and after its upgrade, and stored each key once.
- **Left.** Until the pass, a live row keeps its wrong entry. Its stored key gives a false 23505, and its correct key admits a duplicate, as it did in release 0.1 for a session with other settings. The pass logs such a duplicate. Nodes of earlier releases still refuse the key of a deleted row.
- **Rejected.** Overwriting the entry of a live row whose key differs: a node of release 0.1 that deletes that row under its former settings would remove the new row's entry, and so admit a duplicate. Finding a row by its correct key would take a scan of the table for each write.
- **Cost.** Two more reads for each duplicate key in such an index.
- **Tests.** `tests/cluster/schema/test_index_key_stability.py`. `test_live_row_has_correct_entry_during_upgrade` is expected to fail.
