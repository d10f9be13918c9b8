# The log and the storage

A commit must be durable on a quorum before it is acknowledged, and a returning node needs the
commits that it missed. The replication log provides both. A write-ahead log in RocksDB would write
and sync every byte a second time, and still could not serve a joiner, so there is none. Storage is
then a cache of a log prefix, and must say exactly which.

## Where the position lives

| Option | Result |
|---|---|
| A file beside the database | After a crash the data can be ahead of it. Replay is idempotent, but until it ends, snapshots are not the state at any position, and checkpoints have none |
| A second column family | Needs `atomic_flush`, which could omit a column family before RocksDB 8.1 |
| A key in the same sorted file as the rows (chosen) | Atomic by construction; a checkpoint carries its own position |

The price: every flushed file spans to the end of the key space, so even a sequential bulk load is
compacted rather than moved.

Recovery opens the database, reads that key and replays the log. At most three tables of 512 MiB are
unflushed, about four million small commits, and normally one. Nothing in that depends on the size of
the data, except that RocksDB opens each 64 MiB file.

## Replacing the data

A received checkpoint is installed by renaming its directory to the next `database-N`. Swapping two
fixed names would need two renames or `RENAME_EXCHANGE`, and would move files away under the old
database, which open snapshots still read. A new database is also created under a temporary name, so
`create_if_missing` is never on for a real one: a lost `CURRENT` file is reported as damage instead
of silently becoming an empty database.

Staged files are synced once, at the end, and then every block checksum is verified. That also
catches what a power loss did to a resumed transfer, so chunks need no syncs of their own.

## A full disk

Filling a small file system under `storage_benchmark` aborted the process: RocksDB 7.8 goes on writing
a table file after an error, and Debian's build asserts that it does not. Checking the free space
first would race with the log. Our file wrapper instead keeps the first error and reports it at the
file's sync. Flushes then retry every two seconds, compactions resume by themselves, and `apply()`
waits once three tables are unflushed.

## Expiry

Replicas must agree whatever their compactions have done, so reads filter by the log's timestamp and
the compaction filter only reclaims space. RocksDB's filters ignore snapshots, so ours drops only
rows that had expired at the oldest open snapshot. Files that no write overlaps, as with time-ordered
keys, would never be compacted; each file therefore records when a third of its rows will have
expired, and is rewritten then. Periodic compaction by age would rewrite all 400 GB instead.

One node ran `evening-sort` for 30 minutes at about 5,800 writes per second, with events that expire
after 60 seconds. The storage directory's largest size in each five minutes was 161, 174, 173, 119,
145 and 138 MiB, and the process stayed at 354 to 373 MiB of a 512 MiB budget. That run still had
universal compaction (see apply-path.md).

Dropping a table is one range mutation. It hides only rows written at or before it. Hiding every row
in the range until the next flush would be simpler, but would let a later write there survive on some
replicas and not on others, depending on where each flushed.
