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
| A transaction's writes | Each access, in blocks of 1,024 bytes. Also whole files: at the commit, and before a merge or a load frees its inputs | 58030 |

- **Rejected:** a sync before the first read, which finds no flipped bit. Checksums inside the file, which pass an older version of an overwritten block. Reading hash tables through `pread` and `pwrite`, which takes two system calls per row.
- **Missed at first:** only the commit checked a transaction's writes, so its own statements returned damaged values. Those writes are linked by pointers that lie in the files too. Each pointer is now followed through `read_write_header`, and a scan copies its row, which a cursor may hold while the page is read again. A rollback that meets damage stops, and every later read fails. The check is lazy, because verifying every entry's write would make the commit read the files in random order.
- **Cost:** 1 MiB of memory per GiB of files, or 4 MiB for a transaction's writes, and one more pass over those. An update of a row that a large `COPY` of the same transaction has added copies the old row. Not timed.
- **Tests:** `tests/cluster/storage/test_damaged_temporary_files.py` and `DamagedSpillFileReturnsNoRow`.
