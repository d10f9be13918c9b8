# Restored copies of data directories forked the cluster

- **Found by** independent testing of replication, of operations and of the core (models).
- **Symptoms:** (a) a copy from when the cluster had one node elected itself beside the other two, and both sides acknowledged writes. (b) After all nodes had returned to a copy, a node of the abandoned history was `synced` with that history's rows. (c) `archive` appended the new history to the old one, and `restore` gave a state that never existed.
- **Cause:** (a) "every node" of the unanimous election came from the copy's own view. (b, c) That election reused the abandoned epoch numbers, so equal positions no longer implied equal entries; the archiver compared nothing but the cluster identifier.
- **Fix:** restored nodes elect only if they are a quorum of the configuration file's nodes and no other node shows a later log. The first candidacy of a process skips a random number of epochs, which also covers a rollback in place. The archiver sends its last position, and a node whose history lacks it refuses.
- **Rejected:** a new `cluster_id` for restored nodes would end the archive of a cluster that merely moved to other disks.
- **Cost:** epochs grow by up to 2³² when all nodes restart. A copy from before a growth waits for the other nodes or for `recover`.
- **Tests:** `test_old_copy_of_one_node_does_not_form_second_cluster`, `test_node_added_again_after_rollback_matches_its_peers`, `test_directory_from_before_rollback_is_not_served`, `test_archive_does_not_join_two_histories`; the planted bugs `restored_nodes_reuse_epochs` and `outdated_copy_elects_itself`.
