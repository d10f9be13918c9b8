# Sessions on two nodes shared a `pid` after an upgrade

**Found by.** Independent review of the node indexes (a model).

**Symptom.** If the file's order differed from the view's, a prefix passed to another node while its sessions were open.

**Cause.** The first indexes followed the view, and earlier sessions the file.

**Fix.** The sequencer prefers each node's position in its file.

**Cost.** None.

**Test.** `tests/cluster/upgrades/test_mixed_release_names.py`.
