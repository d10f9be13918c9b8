# Backup repositories

A backup was one file with the whole checkpoint, beside a log that was appended in place. It could
not share data with the previous one, be encrypted, or go to object storage.

## Recognizing a file

| Option | Why not |
|---|---|
| Name and size | Numbers repeat after a disk is replaced, and sizes are multiples of 4 KiB |
| A hash of the contents | The node would read 400 GB for every backup |
| Fetch the footer | The node verifies the whole file before it sends its last bytes |
| Node, name, size and modification time | Chosen. Files are immutable, and a checkpoint's hard links keep the time |

## Objects

Immutable objects with atomic writes are all that both a directory and S3 offer. Pieces of 16 MiB
need no multipart upload, and make resuming the same operation as an incremental backup: copy what
is missing. The log's objects carry their positions in their names, so listing backups reads no log,
and two archivers only produce overlapping objects.

Debian 12 has no AWS SDK for C++. libcurl signs requests itself, and looks for no credentials or
metadata service; pugixml reads the listings.

The directory format stays, because nodes of earlier releases cannot report modification times. Its
readers no longer take the directory's lock. They share a lock on the manifest only while they open
the log, because a frame in the middle of its write looks like a lost sector.

## A check that passes must imply every acknowledged row

| How a backup lacked a row and passed | Now |
|---|---|
| A resumed backup wrote its record, and then failed to archive the commits since its checkpoint | The record comes last |
| The log object of that catch-up was lost | The record has the entry that the log must reach |
| The newest log objects were lost, so no later one showed a gap | The archiver records the log's end |
| A block changed after the node had verified its file. Later backups reused the piece by name | The command verifies each whole file first |
| Two manifests with one size and modification time shared a name (by reading) | Their names include the checkpoint |
| Backups were ordered by name, whose timestamp stands still after a step of the clocks (by reading) | By timestamp and position |
| An outage of the store counted as damage, so a command skipped the newest record | It is an error of another type |

| Verifying a file | Verdict |
|---|---|
| Read its pieces back, and remove them after a failure | Doubles the traffic, and a crash leaves unverified pieces that look stored |
| A temporary file, as for a directory | Needs a disk that an S3 repository does not have |
| **In memory, before the first upload** | Table files have about 64 MiB. A resumed backup repeats at most the files in flight |

Wrong guess: that moving the record behind the catch-up was enough. A catch-up that then fails leaves log objects
after a checkpoint that no record names, which look like a gap after the previous backup. So their names mark them.

Log objects were named by their first position, so a listing could not start at a backup: the object that contains it
begins an unknown distance earlier. They are now named by their last one.

## One table

Attaching a backup's files to a running cluster would need new storage identifiers on every node.
`backup extract` runs `COPY TO` on a temporary restore instead. Its cost is the whole database's
size. Restoring only the files in the table's key range would lower that, and is not built.

## Measurements

One run with three nodes and an encrypted repository on tmpfs, 2 million parcels and 3,000 writes/s, on
a busy machine. The first backup copied 249 MB in 2.1 s. One 4 s later copied 1.8 MB, and one 82 s after
that 32 MB of 278 MB. A restore took 1.8 s, and so did extracting a table of 200,000 rows. How much a
day's merges rewrite at full size is not measured.
