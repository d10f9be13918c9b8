# The upgrade spoiled an index that the table's owner cannot compute

- **Found by** independent testing of the fixes (a model), before a release.
- **Symptom:** after the upgrade to version 5, every `INSERT` of a large table waited for ever, or a unique index lost its entries and admitted a duplicate.
- **Cause:** the verification computes entries in a `MaintenanceScope`, but the writers had other privileges. A refusal repeated at every attempt, and a handled 42501 or a skipped schema gave another key.
- **Fix:** no handler catches 42501 in maintenance, and in this verification a skipped schema is that error too. After any error but a lack of memory, the index keeps its entries, its verification ends, and the log names it.
- **Cost:** such an index is not repaired automatically.
- **Test:** `test_index_that_owner_cannot_compute_keeps_its_entries`.
