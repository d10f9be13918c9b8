# A table file deleted under a running node was never repaired

- **Found by** independent testing of the operator's procedures (a model).
- **Symptom:** the node stayed `synced`, and every `verify` and every backup from it failed with "No such file or directory" until someone restarted it.
- **Cause:** statements read through open descriptors. `verify` and checkpoints use the file's name, and only a wrong checksum or a read error counted as damage.
- **Fix:** a missing file of the current layout is damage too, so the node restarts and rebuilds its storage.
- **Rejected:** treating every missing table file as damage. A donor deletes a checkpoint's files as it sends them.
- **Cost:** none.
- **Test:** `test_running_node_rebuilds_itself_after_table_file_is_deleted`.
