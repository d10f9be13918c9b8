# `recover` took nodes that refused its credentials for lost ones

- **Found by** independent testing of the operator's tools (a model), by reading, and then reproduced.
- **Symptom:** with the credentials of another authority, `recover` created a second cluster while two of three nodes kept their quorum.
- **Cause:** every failed connection counted as an unreachable node.
- **Fix:** if the connection fails after a certificate with the expected cluster and node name has arrived, trusted or not, `recover` fails. Any other program at a lost node's address still counts as unreachable, so that it cannot prevent a recovery.
- **Missed at first:** with a node's certificate as `admin.crt`, the command asked no node, and took all for unreachable. Independent testing of this fix (a model) showed it. Every command now refuses that certificate when it loads it.
- **Cost:** such a node must be stopped first. `status --json` has the field `is_refusing` for unreachable nodes.
- **Test:** `test_recover_fails_while_running_nodes_cannot_be_asked`, `test_recover_fails_with_a_node_certificate`.
