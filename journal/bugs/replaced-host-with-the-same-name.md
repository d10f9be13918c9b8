# A replaced host with the same host name displaced its replacement

**Found by.** Independent review of the fix for replaced hosts (a model).

**Symptom.** When the name in `peer_address` had moved to a new machine, the return of the old one made the new one `non_primary`.

**Cause.** Peers compared the announced addresses, which were equal.

**Fix.** A peer dials back, drops the keys of any other process than the one that answers, and refuses that process while the other runs.

**Cost.** A duplicate that has just started disturbs the link until the dial returns.

**Test.** `tests/cluster/replication/test_missed_node_changes.py`.
