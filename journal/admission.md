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

## A base latency of another view

A `COMMIT` of 40 MB once had no reply for 25 s while the sequencer changed four times. We suspected its resubmissions, wrongly. The window compares each latency with the least
of the last one to two minutes. After a failover from 12 to 30 ms, every outcome seemed to have queued for 18 ms, so the window stayed at its minimum: one write-set of 80 KiB per
round trip, or 500 round trips for 40 MB. A rejection at the end of an epoch, or a refusal while the node is not synced, does the same without any move, because its latency is nearly zero.

| Option | Verdict |
|---|---|
| Take a new base whenever the window stays at its minimum | Two origins on a slow link would each adopt the other's queue, without a bound |
| A minimum rate | Too high for some link |
| **Measure again after each view change and each return to `synced`** | The window needs about 20 round trips to regrow |

The original run was not recorded in enough detail to prove that this was its only cause. Delays of over 10 ms that the bulk writes do not cause, as on starved processors, still keep the window small.

## Many keys in few bytes

A step of an index build has 4,096 keys and may stay under 64 KiB, so all 16 partitions bypassed the window. A commit of 1,000 keys is now bulk work.
`bulk_work.py copy index update --megabytes 200 --batch-megabytes 50 --connections 2000` ran once, together with [sorted steps](loading.md#sorted-steps-of-index-builds),
at a load average of about 100. The p99 went from 35 to 47 ms beside the load, from 28 to 36 beside the update, and from 30 to 55 beside the build, which lasted
1.3 s. So a build still misses the target of 1.5 times. A lower target for the queueing delay was not measured.

## A target of 4 ms

The cover of a staged commit had up to 512 KiB of ranges, which every other commit waited for. With 65,536 keys or more it now has 16 KiB. That was not measured by itself.

`bulk_work.py copy index update --megabytes 400 --batch-megabytes 50 --parcels 500000 --memory-budget 4GiB` then ran three times on an idle 32-core machine, on tmpfs, with the target of 10 ms.
The p99 is that of the median second, in milliseconds. The host withheld processors in the third run. Every node stayed synced.

| Work | Before | During | MB/s |
|---|---|---|---|
| `COPY` | 25 / 24 / 30 | 52 / 48 / 45 | 66 / 61 / 36 |
| Index build, which took 0.9 s | 24 / 24 / 24 | 46 / 51 / 48 | |
| `UPDATE` | 24 / 24 / 24 | 72 / 43 / 46 | 73 / 69 / 78 |

So the p99 rises by about twice the target: the window settles where the mean of the greatest of four delays equals it. Single runs with other targets, on 14 processors of a busy machine, beside 12,000 writes a second:

| Target | `COPY` of 150 MB: p99; MB/s | Its index | `UPDATE` of 400 MB: p99; MB/s | Its index |
|---|---|---|---|---|
| 10 ms | 27 to 40; 24 | 27 to 44 | 28 to 44; 33 | 29 to 66 |
| 6 ms | 28 to 35; 20 | 26 to 46 | | |
| **4 ms** | 27 to 31; 12 | 27 to 38 | 24 to 31; 11 | 25 to 39 |

Only 4 ms comes near 1.5 times, and it costs half to two thirds of the rate beside small writes. Where latency varies by more than 4 ms anyway, the window stays at its minimum. It was not measured on an idle machine.

- Builds of one or two seconds still reached 1.4 and 1.6 times. Two builds of 19 s together had a median second of 35 ms, as before them, and one of 176 ms, whose cause is unknown.
- Wrong guess: that the two catalog changes cause those seconds. Six indexes of an empty table left the p99 at 30 ms.
- A target that follows the delay seen at the minimum window was not built: each origin would take the others' queues for noise, and all would rise.
