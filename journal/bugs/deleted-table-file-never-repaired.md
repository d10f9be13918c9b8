# A table file deleted under a running node was never repaired

- **Found by** independent testing of the operator's procedures (a model).
- **Symptom:** the node stayed `synced`, and every `verify` and every backup from it failed with "No such file or directory" until someone restarted it.
- **Cause:** statements read through open descriptors. `verify` and checkpoints use the file's name, and only a wrong checksum or a read error counted as damage.
- **Fix:** both first copy a deleted file back from its open descriptor.
- **Failed attempt:** counting a missing file as damage. With the file deleted on every node, `verify` restarted a majority at once, which closed the last readable copies. Independent testing of that fix (a model) found it.
- **Second failed attempt:** keeping the deleted file open beside its copy. With more deleted data than free space, `verify` filled the disks. The descriptor now moves to the copy, and no copy starts inside the disk's reserve.
- **Cost:** one `open` per file in a checkpoint.
- **Test:** `test_table_file_deleted_under_every_node_is_written_back`.
