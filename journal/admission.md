# Admission of bulk work, and the disk reserve

## Problem

Three connections that inserted 500,000 narrow rows each took every node out of `synced` for 13 to
38 s after about 1 GB: level 0 was full, so the appliers blocked, on all replicas at once. Rows of
1.5 MB raised the small writes' p99 to 5 s, because up to 32 MiB from each origin stood in the one
queue that all commits share. When the disks filled together, all nodes withdrew, and `DROP TABLE` was
refused like everything else.

[overload.md](overload.md) had concluded that no admission control was needed. That holds for small
transactions only, which the number of connections bounds.

## Where bulk work waits

| Option | Result |
|---|---|
| On the sequencer | Not built. It accepts each origin's submissions in order, so small commits would wait behind a delayed one, whose bytes have already crossed the link |
| In the origin's queue on the protocol thread | Not built. A cancelled client could not withdraw its write-set, and would get 08007. A write-set that is rejected as too old would queue again and age again |
| **In the committing fiber, as a permit** | Chosen. Nothing is encoded, locked or numbered before it, so cancellation gives 57014. The permit outlasts resubmissions |

Waiters are served by self-clocked fair queuing, so 100 kB passes 1.5 MB and neither starves. A small
commit pays one atomic load.

## How fast

Two controls act on different time scales.

**A rate follows the members' debts**, over seconds. Heartbeats carry compaction debt, flush debt and
disk space, and lag follows from the applied position ([lag.md](lag.md)). Storage scales its debts
from 0 to 1, so that the engine does not matter. The rate halves for every 0.07 of the highest. This
proportional control has no state, and needs no agreement between origins: five of them settle 0.16
higher than one. Tokens that each store grants, as in CockroachDB, would have to be returned after
every lost link and epoch, and were not built.

A node that is not synced cannot stop bulk work, or one broken disk would. It counts as 0.45, so that
a catch-up can gain on a load. That value is a guess, and was not measured.

**A window follows the queueing delay**, over round trips. [loading.md](loading.md) has its figures.
The first version had a fixed window of 2 MiB. That already kept small writes under 1 s beside 100
connections with rows of 1.5 MB, and a node synced under inserts of 10 MB into 40 million rows.

## Disk space

`DiskReserve` orders the users of a disk: retained log, temporary files, pinned log, new rows,
transfers, and last the log's own writes. Before, a disk of 800 MiB stopped the log at 256 MiB free,
and began to evict it at 40 MiB.

- New rows are refused by the best quorum's space, not the fullest node's. A single full node withdraws,
  as before.
- The check is on every `put` outside the system's keys, and not on kinds of statement, so no path
  can miss it. A `DELETE` whose foreign key has `SET NULL` is refused with the updates.
- Wrong guess: that 5% of the file system is a fair margin for the log. On a shared one of 252 GB with
  9 GB free, it cut the log to 80 MB. The margin is now 5% of the node's own files plus the free space.
- Eviction shared a thread with checkpoints, which wait for a flush, which may wait for space. It now
  has its own.

**Large deletes.** Temporary files gave way before new rows, so on a full disk every `DELETE` whose
writes spilled got 53100. A transaction that adds no rows now spills down to `transfer_limit`, plus the
unflushed data, plus twice its encoded size for its own commit. That leaves a margin above the log's
reserve, and only one transaction per node spills at a time. The limit is a thread-local scope around
the spill, because a parameter would pass through five classes that have no other use for it.

On a 640 MiB tmpfs with 158 MiB free, and a table of two integers with one secondary index, a `DELETE` of
300,000 rows commits with a budget of 256 or 512 MiB. One of 400,000 rows is still refused: each buffered
write has a header several times the size of its key, and the first spill moves all of them.

**Mapped hash indexes.** Allocating a file's blocks does not prevent SIGBUS where an overwrite needs new
ones, as on btrfs and ZFS. `FS_NOCOW_FL` covers only btrfs without snapshots, and a signal handler
that remaps the file was too fragile. Except on ext4, XFS and tmpfs, the mapping is now read-only and
each store is a `pwrite`. Its cost was not measured.

## The greatest delay instead of the least

The window followed the least of the last four delays, which ignores the stalls that make the p99. It now follows the greatest while there are small commits, with a
target of 10 ms and a minimum of 96 KiB, and otherwise the least with a target of 60 ms. On `3f28fe8`, beside 25,000 writes a second whose p99 was 46 ms alone, a load in transactions of 1 MB
went from 80 MB/s at a p99 of 141 ms to 53 MB/s at 88, and one of 50 MB from 47 MB/s at 120 ms to 45 at 88. These single runs were not repeated on the present code.
