# A rebuilding node forgot its peers, and `init` then forked the cluster

- **Found by** independent testing of the core (a model).
- **Symptom:** the first node of a cluster that had grown since its start rebuilt itself, and stayed `uninitialized`. `init` then made it a second cluster.
- **Cause:** the restart within the process reused the node list from the process's start. `init` checked only the nodes of that list, not those of the command's file.
- **Fix:** such a restart rereads the file's nodes. `/status` reports them as `file_nodes`, and `init` refuses if they differ from its own.
- **Cost:** none.
- **Tests:** `test_diverged_node_rebuilds_itself_after_node_add`, `test_init_is_refused_while_other_nodes_have_data`.
