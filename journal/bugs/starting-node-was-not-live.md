# A starting node failed `/live` and ignored SIGTERM

Found by independent testing of the platform (a model). During a long start, such as a conversion, the HTTP port refused connections, so a liveness probe would kill every such start. SIGTERM waited for the start's end.

**Cause.** `Node` created its HTTP server last and destroyed it first, and signals were read only after its constructor.

**Fix.** The process owns the server, across restarts of its `Node`. Without a node, every path but `/live` is 503. The watchdog of a stop now exists from the beginning, and starts its timeout when SIGTERM becomes pending.

- Exiting at once on SIGTERM was rejected: a start that ends a moment later can still stop cleanly, with status 0.
- The first version opened the port before it locked the data directory. A second process for the same node then reported the port and not the directory, which an existing test caught.

**Test.** `test_starting_node_is_live_and_stops`.
