# An online change reported a damaged block as 08007

- **Found by** independent testing of table storage (a model).
- **Symptom:** `CREATE INDEX` claimed that the node had left the primary component, and its invalid index stayed.
- **Cause:** every `TransactionError` counted as a failure of the node, which leaves the change to a takeover.
- **Fix:** with a client, a read error removes the change and is reported as 58030.
- **Cost:** the client repeats the statement, where another node might have completed it.
- **Test:** `test_online_index_build_reports_damaged_block`.
