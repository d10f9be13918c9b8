# A restart forgot the log that backups and archivers still needed

- **Found by** independent testing of backups (a model).
- **Symptom:** after a restart of its source, `archive` found its next entry evicted, and asked for a new backup.
- **Cause:** the pins were only in the process's memory.
- **Fix:** `LogPins` keeps them in the file `log-pins`. A backup's pin is synced before the reply. Advances are stored every 10 s, since an outdated position only keeps more log. The replica has the pins before its first eviction.
- **A regression:** the thread that serves archivers first wrote that file itself. Independent testing (a model) froze the data directory beside a working `log_directory`, and the archive stopped. The file now has a thread of its own.
- **Rejected:** an expiry by the wall clock, which a wrong clock would end early, and a new hour at each start, which daily restarts would never end. The file has the remaining minutes.
- **Cost:** two syncs every 10 s while an archiver advances. If the file cannot be written, the node warns and tries again.
- **Test:** `tests/cluster/backup/test_pins_after_restart.py`.
