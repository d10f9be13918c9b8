# Two nodes handed out one `pid`

**Found by.** Independent testing of operations (a model).

**Symptom.** After `node remove` and one restart, `pg_backend_pid()` was equal on two nodes.

**Cause.** The prefix was the node's position in the file as read at its start.

**Fix.** The view assigns each node an index, which it keeps while it is configured.

**Cost.** Cluster version 3. After a removal, the prefix no longer follows the file.

**Test.** `tests/cluster/upgrades/test_mixed_release_names.py`.
