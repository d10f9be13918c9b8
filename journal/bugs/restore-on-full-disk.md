# `restore` retried for ever on a full disk

- **Found by** independent testing of the core (a model).
- **Symptom:** it repeated the failed flush without end, and each repetition of the command kept the partial copy in quarantine. By reading, `recover` would also have accepted that partial copy.
- **Cause:** a flush waits for space, as a running node needs. One flag stood for both unfinished commands.
- **Fix:** the offline commands and a stopping node make such a flush fail. A second flag marks a partial restore, which `restore` deletes and `recover` refuses.
- **Cost:** none.
- **Test:** `test_restore_fails_on_a_full_disk_and_can_be_repeated`.
