# Replacing a disk that every quorum needs stopped the cluster without an explanation

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** with two nodes, or weights of 2, 1 and 1, the documented replacement of the first node's disk left the others `non_primary`. No log said why.
- **Cause:** an empty node must not vote, because the lost disk may have held promises and commits. The manual omitted that the other nodes must be a quorum.
- **Fix:** the manual states the condition and the steps. A node logs the remedies when the reachable nodes would be a quorum but for new disks. The stop itself is correct, and stays.
- **Test:** `test_survivor_names_the_remedy_if_a_needed_disk_is_replaced`.
