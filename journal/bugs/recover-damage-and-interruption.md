# `recover` could not pass damage or be repeated, and changed files when declined

- **Found by** independent testing of operations and of the core (models).
- **Symptoms:** damage in a closed segment, or a missing one, failed it after the confirmation and left the node unable to start. After a kill during its flush, it declared the last copy damaged. Declined, it had already truncated the log.
- **Cause:** it opened both stores for writing before it asked, trusted the log's last position without reading the entries, and flushed the replayed rows together with the seed entry, which no log holds.
- **Fix:** it first reads both stores without changing them. After the confirmation it replays the readable entries, flushes them, moves a damaged log to quarantine, and only then applies the seed entry.
- **Cost:** the unflushed log is read twice.
- **Tests:** `tests/cluster/backup/test_offline_commands.py`, which also kills both commands at each of their syncs.
