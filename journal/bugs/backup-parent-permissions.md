# Two documented backup steps failed with the package's layout

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** `backup` created missing parents with mode 0700, so the archiver's user could not reach the backup. The manual ran `expiry resume` on a host without the administrator's certificate.
- **Cause:** all created directories shared one mode; the manual was wrong.
- **Fix:** parents get 0755, less the umask. The manual and the message of `restore` name the certificate.
- **Cost:** none.
- **Test:** `test_only_the_backup_itself_is_private`.
