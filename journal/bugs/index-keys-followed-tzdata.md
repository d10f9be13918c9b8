# Index keys depended on each host's `tzdata`

- **Found by** a review of the documented limits, and reproduced by independent testing (a model).
- **Symptom:** with other rules for a zone on one node, a unique index on `scanned_at AT TIME ZONE ...` accepted the same instant twice.
- **Cause:** every node computed entries from its own files.
- **Fix:** an index stores the TZif file of each zone that it uses, and its entries are computed from that. The schema change stores a constant zone, and the first writers one from a column. A node whose own offsets differ plans no query with that index. Creating the index again, a rewrite or `TRUNCATE` adopts the current rules.
- **Failed attempt:** at first, only writers stored the rules, under one key. Independent testing showed that parallel loads then aborted each other, that a plan from before the first entry missed rows, and that a constant `AT TIME ZONE` was folded with the host's rules. Writers now use separate keys and certify those of other rules, and such a constant is not folded.
- **Rejected:** refusing writes on a mismatch, which makes a routine package update an outage.
- **Cost:** one read of 1 to 4 KB per such entry, a short scan too if the zone is a column, and one short scan per planned expression index. Released nodes ignore the stored rules.
- **Tests:** `tests/cluster/schema/test_index_key_stability.py`.
