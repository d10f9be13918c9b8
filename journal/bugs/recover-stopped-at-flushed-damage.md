# `recover` dropped intact commits after a damaged entry that was already flushed

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** one flipped bit early in the only node's open segment cost every unflushed commit, although they were intact in the same file. So did a damaged segment header.
- **Cause:** a log ends at its first invalid sector, and a read scans from the start of its extent. That suits a node that can fetch the rest.
- **Fix:** for a damaged log, `recover` also looks for the entries that continue the storage's position, from each frame whose first sector is valid. It takes them if they reach further.
- **A trap:** an unreadable frame may have truncated the log. So once unflushed entries precede a gap, only the same epoch, or a segment header that names their position, continues them.
- **Left:** the rest of the damaged frame itself. Searching its bytes for a batch could find one that a client has stored in a row.
- **Tests:** `tests/cluster/storage/test_recovery_past_damage.py`, `LogContinuationTest`.
