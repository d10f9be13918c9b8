# `dev up` skipped a node in a restarted container

Found by independent testing of the platform (a model). Process IDs repeat in a new container, so a stale PID file named another node, and `dev up` waited for a node that it had not started.

**Cause.** A process counted as the node if it had the configuration file among its arguments. All nodes have, and so has each of their threads under its own ID.

**Fix.** The node's name must be an argument too, and the ID must be that of a process.

That alone failed 2 of 12 runs. A node that had just been spawned had no command line yet, so it passed for an exiting process under another node's stale ID, and `dev up` waited for its exit. All PID files are now read before the first node starts.

**Test.** `test_dev_up_starts_every_node_in_restarted_container`.
