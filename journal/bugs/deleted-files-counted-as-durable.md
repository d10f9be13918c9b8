# Writes to deleted files counted as durable

**Found by.** An evaluation as an operator (a model).

**Symptom.** A node whose data directory was deleted acknowledged commits for about 35 s, and `verify` passed with every directory gone. The archiver reported progress into a deleted backup. `backup --directory s3://bucket/x` wrote to a local directory `s3:`.

**Cause.** The kernel completes writes and syncs of a file without a name.

**Fix.** `File::sync` checks the link count after `fdatasync`, so no caller can forget it. That misses a moved or covered directory, and a file that keeps another hard link. So `check_path` compares the open descriptor with its path: every second in a node, before each request of the archiver, and before `verify`, `backup`, `restore` and `recover` report. Resolving the path after every sync would also close that second, but a moved directory loses nothing.

`set_direct_io` set `O_DIRECT` and `O_NOATIME` in one call and ignored its result, so a file of another owner silently stayed cached. They are now separate, and without direct I/O `verify` drops the file from the cache first.

**Not covered.** A running node does not notice the deletion of a closed segment until it reads it.

**Tests.** `tests/cluster/storage/test_deleted_directories.py`; `PosixLogTest`.
