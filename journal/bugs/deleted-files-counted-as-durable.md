# Writes to deleted files counted as durable

**Found by.** An evaluation as an operator (a model).

**Symptom.** A node whose data directory was deleted acknowledged commits for about 35 s, and `verify` passed with every directory gone. The archiver reported progress into a deleted backup. `backup --directory s3://bucket/x` wrote to a local directory `s3:`.

**Cause.** The kernel completes writes and syncs of a file without a name.

**Fix.** `File::sync` checks the link count after `fdatasync`, so no caller can forget it. That misses a moved or covered directory, and a file that keeps another hard link. So `check_path` compares the open descriptor with its path: every second in a node, before each request of the archiver, and before `verify`, `backup`, `restore` and `recover` report. Resolving the path after every sync would also close that second, but a moved directory loses nothing.

`set_direct_io` set `O_DIRECT` and `O_NOATIME` in one call and ignored its result, so a file of another owner silently stayed cached. They are now separate, and without direct I/O `verify` drops the file from the cache first.

A node also checks the closed segments that hold entries which its table files lack. Checking all of them would stop every node on which an operator deletes old segments to free space, although nothing is lost then. A first version also read their headers. The simulator showed a node that then stopped after every start, because a start does not read those headers, and so repaired nothing.

**Tests.** `tests/cluster/storage/test_deleted_directories.py`; `PosixLogTest`.

The node flushes before it stops for such a segment. Stopping at once, as it first did, destroyed the last copy of a single node's commits, which its next flush would have saved. Independent testing of the storage (a model) pointed that out.
