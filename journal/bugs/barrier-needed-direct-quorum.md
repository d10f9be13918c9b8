# A synced node behind a relay answered no login

- **Found by** independent testing of the core (a model).
- **Symptom:** in a partial partition, writes committed, but logins and linearizable reads waited until the client's timeout.
- **Cause:** an unlogged barrier needs replies from a quorum, while `synced` needs only the sequencer.
- **Fix:** whenever the nodes that it reaches are no quorum, the node submits its waiting barriers to the log.
- **Rejected:** a timeout. A short one would log barriers on every slow link, and a long one would delay each login.
- **Test:** `test_ready_node_answers_linearizable_read`.
