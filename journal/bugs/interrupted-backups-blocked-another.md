# Four interrupted backups blocked a fifth for 2 minutes

- **Found by** independent testing of operations (a model).
- **Symptom:** `backup` failed with "4 backups are already running", although none was.
- **Cause:** the node released a checkpoint only 2 minutes after its last read. A shorter timeout would end backups with a low `transfer_rate_limit`.
- **Fix:** a checkpoint belongs to the connection that requested it, and is released once that has closed. `backup` never continues on another connection.
- **Cost:** none. The timeout remains for a client whose host disappears.
- **Test:** `test_backup_succeeds_after_interrupted_backups`.
