# `CREATE INDEX` waited for the load of its own block

- **Found by** independent testing of table storage (a model).
- **Symptom:** after a `COPY` beyond 1 GiB, `CREATE INDEX` in the same block never returned. No timeout or termination ended it, and every schema change waited until the node restarted.
- **Cause:** the load locks the catalog header. The provisional index wrote that header in a separate transaction without the session's locks or client, which neither deadlock detection nor an interrupt could reach.
- **Fix:** that transaction has both, and a block that has attached a load builds its indexes itself. The removal of an abandoned index has no client to inherit, so it waits for at most 0.5 s, and the supervisor repeats it.
- **Cost:** an index that follows such a load in its block is not built online.
- **Tests:** `test_index_build_follows_load_in_its_block`, `test_index_build_beside_load_of_other_session_can_time_out`.
