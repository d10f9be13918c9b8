# A backup stored bytes that nobody had checked

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** after one flipped bit on the node, `backup` exited with 0 and `restore` refused the result. The bit flipped during the transfer, or before an attempt that was later resumed, or in the sizes of the node's lease. The last also crashed the command.
- **Cause:** the node verifies a file in one read and sends it from another. From cluster version 3 on, the command trusted that verdict.
- **Fix:** the shortcut is gone. The command verifies each file as soon as it has stored it, and all stored ones when it resumes. A failure, or a reply of another size than the manifest implies, discards the attempt.
- **Not built:** a checksum for the lease. Its recipient has the manifest too, so a wrong size now only fails one transfer.
- **Cost:** the command copies and reads each file once more, and fetches nothing meanwhile. Not timed.
- **Test:** `tests/cluster/backup/test_damaged_sources.py`.
