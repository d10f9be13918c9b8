# `backup` and `verify` passed damaged table files

- **Found by** a review of the journal, and independent testing of the core (models).
- **Symptom:** a backup of a damaged block succeeded and could not be restored. `verify` passed a damaged footer, which then failed every snapshot, and a damaged block that was cached.
- **Cause:** a checkpoint sent raw bytes, and `verify` read only live rows, through the caches.
- **Fix:** a checkpoint verifies each file before it sends the last bytes, and `verify` reads every file from the disk. Both record damage as a failed read does, so the node repairs itself while its peers exist.
- **Cost:** `verify` reads the data twice. A checkpoint's files always pass through the page cache, one at a time, and are hashed once more.
- **Tests:** `test_successful_backup_can_be_restored`, `test_recover_forms_cluster_from_survivor_that_passes_verify`, `test_verify_finds_damage_in_a_cached_block`.
