# `restore` and `recover` failed above about 1,000 table files

- **Found by** independent testing of operations (a model).
- **Symptom:** under a shell's soft limit of 1,024 descriptors, both failed with "Too many open files" for any database over 64 GB.
- **Cause:** the storage keeps every table file open, and only `start` raised the limit.
- **Fix:** the program raises it for every command.
- **Cost:** none.
- **Test:** `test_offline_command_opens_more_table_files_than_the_soft_limit`.
