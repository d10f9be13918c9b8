# An uncommitted view was taken for the membership

- **Found by** independent testing of recorded leads (a model).
- **Symptom:** `node remove` reached only the sequencer and the removed node, and the sequencer crashed. A third node's session lost its temporary table. Separately, a repeated `node remove` said that the node was not part of the cluster, and the removal was then lost.
- **Cause:** both read the latest view. Without an entry there, the node took its position in the file as its index, and dropped the temporary schemas of that index as abandoned.
- **Fix:** a node takes its index from the view that it has applied. The commands that change nodes first send a barrier, and use a status only if its view is the same before and after.
- **Cost:** one more commit for each such command.
- **Test:** `tests/cluster/operations/test_interrupted_node_removal.py`.
