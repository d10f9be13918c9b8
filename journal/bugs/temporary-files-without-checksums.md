# Temporary files had no checksums

- **Found by** independent testing of the platform (a model).
- **Symptom:** after a failed write-back on thin-provisioned XFS, a statement read its spilled rows as zeros, and committed 56,704 rows of NULLs on every node. A flipped bit in a large transaction's file was committed too.
- **Cause:** Linux reports a write-back error only to a sync, and nothing compared the bytes that came back.
- **Fix:** every temporary file has a CRC-32C per block, in memory, so that a lost overwrite is detected too.

| File | Checked | On damage |
|---|---|---|
| Rows of sorts, joins, cursors and trigger events | Each read | 58030 |
| Mapped hash tables and counters | Each access, in blocks of 256 to 4,096 bytes | 58030 |
| Old snapshots | Each node and row that is visited | The node ends, as on the SIGBUS of an unreadable page. Its readers have no error path |
| A transaction's writes | Whole files: at the commit, and before a merge or a load frees its inputs | 58030 |

- **Rejected:** a sync before the first read, which finds no flipped bit. Checksums inside the file, which pass an older version of an overwritten block. Reading hash tables through `pread` and `pwrite`, which takes two system calls per row.
- **Open:** a statement that reads its own transaction's writes can return a damaged value, although that transaction cannot commit. Those writes are linked by pointers that about ten functions follow, and no check of each access has been built.
- **Cost:** 1 MiB of memory per GiB of files, and one more pass over a large transaction's files. Not timed.
- **Tests:** `tests/cluster/storage/test_damaged_temporary_files.py`, which expects the open case to fail, and `DamagedSpillFileReturnsNoRow`.
