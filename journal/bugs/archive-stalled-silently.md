# `archive` ran for ever without archiving

- **Found by** independent testing of operations and of the core (models).
- **Symptom:** after the authority was replaced, it warned once and never archived again. With the next entry evicted and one node down, `--once` never ended.
- **Cause:** it read the credentials and the node list once, and failed only if every node gave a permanent error.
- **Fix:** it rereads both every 3 s while it gets nothing, and exits with the nodes' errors after 5 minutes, or 10 s with `--once`. An idle cluster orders an entry every second, so silence is always a fault.
- **Cost:** after a longer outage of the cluster it must be started again, which its unit does.
- **Tests:** `test_archiver_continues_or_exits_after_authority_replacement`, `test_archive_once_fails_while_a_node_is_down`.
