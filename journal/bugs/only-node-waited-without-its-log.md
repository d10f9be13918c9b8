# The only node waited for ever after losing its log's manifests and segments

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** the node started, and stayed `non_primary` without an error.
- **Cause:** it refused only a missing or empty `log/`. With the files `id` and `stable` left, it opened a new log, and took an incarnation that no other node could admit.
- **Fix:** a log without a manifest and a segment counts as missing. The node exits before it writes a file, and names `quorate recover`.
- **Test:** `test_only_node_refuses_to_start_without_manifests_and_segments`.
- **A related lead that is no bug:** the only node refuses clients after its process has stood still for 2 s, like any node. It returns by itself, in the same epoch (`test_only_node_resumes_in_the_same_epoch`).
