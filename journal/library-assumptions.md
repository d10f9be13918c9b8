# What the code assumes about the kernel, RocksDB, OpenSSL and the PostgreSQL protocol

Each use was read against the other side's own text: the sources of Debian's RocksDB 7.8.3, RocksDB's
`HISTORY.md` from 7.9 to 9.7, and a running PostgreSQL 15. The kernel and OpenSSL rows come from
reading our code against their documented contracts, with no experiment.

This review precedes [the table files](table-files.md). RocksDB now only converts the storage of release 0.1.0, and
`VACUUM` and `DISCARD ALL` after another statement of a pipeline give 25001.

## Found and fixed

### A scan ended early, without an error, at a damaged block

RocksDB 8.7 lists a fix for "an error reading from offset 0 of a file from L1+". In 7.8.3,
`MergingIterator::SkipNextDeleted()` and `SkipPrevDeleted()` drop a level's iterator without looking
at its status when it enters the next file. With six bytes changed in the first block of the second of
several files, a full scan skipped the rest of the level and reported OK, in both directions. A query
would have returned too few rows, and the row cache's loader would then have called them absent.
Compactions do not take that path in 7.8. The existing test damaged the middle of a single file.

| Option | Outcome |
|---|---|
| `ignore_range_deletions`, which avoids that code | Needs our own durable list of discarded ranges, and a rule for when an entry may go. Not built |
| Verify the block checksum in our `Read()` | Ties us to the table format and to one block per read. Not built |
| Compare the thread's block-cache misses with its insertions | Chosen: it covers read errors and checksums on every path, and is off from 8.7 on |

### A restore deleted parts of the backup

`restore` opened the archive with a node's log recovery. A node needs its newest entries, so recovery
deletes everything before a missing or short segment; in an archive those are the only entries that
continue the checkpoint. Restoring from an interrupted copy therefore destroyed what was usable, and
a restore from read-only media failed. A restore now opens the backup read-only, and an archive keeps
the entries before a gap.

### Smaller ones

- `block_align` turns RocksDB's read-ahead off, because it needs each block to start where the previous
  one ends. A cold blocking scan of 14 MB then waited for the disk 1,400 to 1,700 times instead of 60
  to 70. Such scans now use our own read-ahead: about 100 waits, and in reverse too, where RocksDB has
  none.
- A datagram key stayed valid at the receiver for as long as someone used it, so replacing the
  authority locked out the holder of an old certificate only with a restart. The first use of a
  renewed key ends the older ones. A fixed lifetime would have stopped a cluster whose certificates
  have expired.
- The storage did not compile against RocksDB 8 or later, where `Cache` moved to `advanced_cache.h`.
- The test of size estimates failed once in 100 runs. I first blamed RocksDB 11, where I met it; 7.8
  fails as often. `GetApproximateSizes()` ignores snapshots, so a table counts twice between its
  ingestion and the next published snapshot. The contract allows that, so the test now keeps those
  rows unflushed.
- `quorate recover` replayed a longer log tail of an older epoch over a snapshot installed just before
  a crash. Found by reading.

## Building against a current RocksDB

With conda-forge's 11.8.1 installed under `$PREFIX`:

```sh
cmake --preset test -B build/current -DRocksDB_DIR=$PREFIX/lib/cmake/rocksdb \
  -Dgflags_DIR=$PREFIX/lib/cmake/gflags -DSnappy_DIR=$PREFIX/lib/cmake/Snappy \
  "-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold $PREFIX/lib/libstdc++.so.6"
```

The storage tests pass, and so do the integration tests of backup, recovery, state transfer and the
fixture that 7.8 wrote. The one on the emulated network was not run.

## Assumptions that hold

| Assumption | Why |
|---|---|
| **Files** | |
| A new or renamed file is durable only after its directory's `fsync` | Done for segments, the spare, manifests, flags, the database switch, backups and certificates |
| A failed `fdatasync` may leave unwritten pages marked clean | The log refuses every later write, and recovery rewrites the bytes after the sync marker |
| `sync_file_range` makes nothing durable, and with a wait flag it consumes the error | Every such file ends with `fsync`; `TableFileWriter` keeps the error until then |
| Overwriting zeros needs no metadata commit, but old data must not pass as new | The spare is truncated before it is filled, and a torn tail is cut off durably |
| `RWF_NOWAIT` may be unsupported, or report a miss as the end of the file | Both fall back to a blocking read |
| **RocksDB** | |
| An ingestion is durable on return | It syncs the file, its directory and the MANIFEST |
| A range tombstone does not hide the rows of its own ingested file | They share one sequence number, and only lower ones are covered |
| A compaction filter ignores snapshots | The horizon is the oldest open snapshot's timestamp, never later than the flushed state's |
| The level-0 ordering bug fixed in 7.10, and the flush bugs fixed in 8.1 and 8.7 | They need memtables, which stay empty |
| `CompactFiles()` cannot reorder level 0 or race an ingestion | It adds the older files and overlapping levels itself, and waits for ingestions |
| Paced deletion does not truncate a checkpoint's hard links | It truncates only files with one link |
| `table_filter` hides no range tombstone | Files that have one carry no prefix filter |
| **OpenSSL** | |
| Nonces never repeat | One encryptor per exported key, one key per direction and handshake, a 64-bit counter |
| AES-GCM's limits | Datagrams are below 2 KiB; keys are renewed at 2^26 packets and unused from 2^28 (RFC 9001, B.1.1) |
| Replays | The window moves only after authentication, and a key cannot be installed twice |
| Peers are verified | Both ends require a certificate; cluster, role and name are compared; no resumption |
| `SSL_get_error()` needs an empty error queue | Cleared before each call, with no suspension of the fiber in between |
| Plaintext cannot be injected before TLS | Buffered bytes after SSLRequest end the connection |
| SCRAM (RFC 5802, 5929) | The `y` flag is refused when binding was offered; the proof is compared in constant time |

## The protocol, by random message sequences

A throwaway generator sent about 3,000 random sequences of Query, Parse, Bind, Describe, Execute with
row limits, Close and Sync to both servers, with savepoints, cursors, failed blocks and COPY TO, and
compared every reply and the final rows. It found no wrong row and no wrong commit. The differences:

- Error codes for misuse: a portal that closes or fetches itself, and an empty or already bound
  statement in a failed block.
- 0A000 for `EXECUTE` of a utility statement, and for `FETCH` from a portal that is not a query.
- `VACUUM` and `DISCARD ALL` are accepted after another statement of a pipeline, and do not end its
  transaction. DDL is accepted on a table that the session's own `WITH HOLD` cursor has read.
- After a modifying statement's portal is suspended, PostgreSQL hides its changes from the next
  statement. Quorate shows them.

Two runs ended because the connection to PostgreSQL broke.

## Known and left

- A backup's checksum covers the transfer. Table blocks are verified only by a restore.
- `VerifyChecksum()` in 7.8 skips filter partitions. A damaged one only costs reads.
- Before RocksDB 9.5, a failed MANIFEST write can leave the database unopenable. The node then moves
  it to quarantine and takes a snapshot; a single node needs its backup.
- The salt for an unknown role differs between nodes and restarts, and such a login waits for a
  barrier, so a client without a password can tell whether a role exists.
- The SQL port sends only the node's own certificate, so a client needs any intermediate authority.
