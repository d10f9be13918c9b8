# A replaced host displaced its replacement

**Found by.** Independent testing of operations (a model).

**Symptom.** When the old host booted again under the same name, its replacement became `non_primary`.

**Cause.** Peers accepted its handshake, and its newer key ended the replacement's.

**Fix.** While a process answers at the configured address, a handshake that announces another address is refused, and both ends log why.

**Cost.** The old host must support cluster version 3 to be recognised.

**Test.** `tests/cluster/replication/test_missed_node_changes.py`.
