# Online schema changes

## Problem

Building an index in one transaction must certify the whole table, so under load it never commits, and its write-set has no bound.

## Design

Systems that lease schemas pass through delete-only and write-only states, and wait out the leases between them. Certification makes that unnecessary: once the index's descriptor commits, every writer that has not seen it aborts. One pending state is enough, with no waiting.

What a backfill step certifies decides whether it can finish. Only the second option was built.

| Option | Consequence |
|---|---|
| The rows it read | Any update in the range aborts the step. A row updated more often than once per round trip blocks the build for ever. |
| Only the entries it writes | Chosen. A writer that changes a row's entry removes the old one, present or not, which is the key that the step writes. Updates of other columns do not conflict. |

A row whose indexed column is itself hot would still block the step. But its writers have created its entry, so after a conflict the step reads first and skips existing entries. Steps shrink fourfold after a conflict and double after a commit, up to 4,096 rows.

One case needs care: during a unique build, a deleted row's entry may belong to its duplicate. The writer reads the entry and leaves it if it points elsewhere.

Each step stores its position. Every node looks for a position that has stopped moving and continues from it, so no lease or election is needed. Two nodes that both continue only conflict on the position.

## Adding a primary key

Dumps and `pgbench -i` add primary keys after the data.

| Option | Result |
|---|---|
| Keep the key as a secondary index | Online, but each look-up costs two reads and each insert two writes, for good. |
| Rewrite the table in one transaction if it is under 128 MiB, else as above | The first version. The rewrite lost to any concurrent write, and large tables, which matter most, stayed slow. |
| Build the index, then copy the table online while writers mirror their changes | The second version, and still the way after a key that was added inside a transaction block. Two passes over the table. |
| Copy only, and let the mirror check uniqueness | Chosen. A copy keeps its old row identifier, which tells a duplicate from the same row copied twice. |

Merged increments bypass the row writer, and would have been lost from the copy. They are disabled for a table while it is reclustered.

## Column rewrites

A type change ran in one transaction, so it lost to any write and stopped at 1 GiB. It now uses the mirror, with the conversion stored in the descriptor, together with the statement's time zone because every writer evaluates it. A writer finds the index entries to remove in the stored copy, since converting the old row again may fail or, if volatile, give another value. Review found the matching fault in the scan, which converted a row that a writer had already copied and left the writer's entries behind.

A conversion can map two keys to one, and the mirror would then have to track whose entry it found in every unique index. Columns of unique and foreign keys therefore still rewrite in one transaction; their usual change, widening, needs no rewrite.

## A step that restored deleted rows

With four steps in flight, the failover test ended with two index entries too many; with one step it had passed until one run on a loaded machine. A step relies on conflicting with a writer that removes an entry which is still absent. The conflict index records that removal, but storage has no trace of it. So a step whose snapshot was too old for the index, as after every change of sequencer, was revalidated against storage and passed. In a rewrite, this brought back a deleted row. Steps now forgo revalidation and are repeated.

## Speed of the first version

500,000 rows of 190 bytes on one node with a synced log, beside PostgreSQL 15 without fsync, two alternating runs each. The machine was shared, with a load average near 90 on 32 cores, so these are upper bounds.

| Statement | Quorate, s | PostgreSQL, s |
|---|---|---|
| `COPY FROM`, no primary key | 2.3, 2.7 | 0.87, 0.72 |
| `COPY TO` | 0.47, 1.07 | 0.72, 0.80 |
| `ADD CHECK` | 0.17, 0.16 | 0.07, 0.07 |
| `CREATE INDEX` | 1.4, 1.4 | 0.24, 0.29 |
| `ADD PRIMARY KEY` | 5.1, 4.2 | 0.28, 0.30 |

A build is 5 times slower, and a primary key 14 to 18 times. Entries pass through certification, the log and apply in steps that wait for each other, where PostgreSQL sorts once; a primary key also copies every row. Across sites a step takes a round trip, which caps a build near 200,000 rows per second.

## Making it faster

| Profile of the first version | Change |
|---|---|
| An index build kept one thread busy at a time: 34% of the samples in encoding, 20% in certification, 15% in apply | Four key ranges, each with its own thread and stored position. The ranges come from bisecting the storage's size estimate; a thread that scanned ahead for them would have read the table twice. |
| `COPY`: 29% in the read-set, which sorted and merged one unique check per row | A write drops the read of its key that precedes it |
| `COPY`: 16% in cache misses for keys that did not exist | After 256 inserts, one seek finds the empty range ahead |
| `COPY`: two descents of the write buffer's tree per row | The position of the last search is tried first |

The changes were measured together, and with the new staged commit, so their separate gains are known only as the shares above. One million rows on one node, alternately, at a load average of 90 on 32 cores and in the idle scheduling class, where added threads gain little:

| Statement | Before: seconds; CPU seconds | After: seconds; CPU seconds |
|---|---|---|
| `COPY FROM` | 3.4, 3.5, 5.8; 3.0, 3.3, 4.5 | 1.6, 1.1, 2.2; 1.2, 0.8, 1.2 |
| `ADD PRIMARY KEY` | 7.9, 5.0, 11.5; 5.7, 4.1, 7.0 | 2.8, 3.2, 2.3; 2.6, 2.5, 2.0 |
| `ALTER TYPE` | 5.0, 6.1, 5.0; 4.1, 4.6, 3.8 | 3.2, 1.7, 2.4; 2.1, 1.6, 1.4 |
| `CREATE INDEX` | 2.7, 3.1, 4.4; 1.3, 2.2, 3.3 | 3.3, 2.3, 2.5; 1.5, 2.1, 1.5 |

On an idle machine, 10 million rows now take 1.4 times as long as in PostgreSQL for `ADD PRIMARY KEY`, 1.5 times for `CREATE INDEX` and 0.5 to 2.3 times for `COPY FROM`.

One mistake cost a factor of 15: the conversion seeded `random()` from `std::random_device` for every row, and a million rows took 75 s. The effect of a build on the latency of other writes has not been measured.

## Handovers during bulk loads

On a disk that several nodes share, a bulk load can hold every node's log sync beyond the 700 ms that mark a disk as stalled. The sequencer knows of its own stall before the others' reports arrive, so it handed its role to a node in the same state. The experiment froze all five nodes' disks for 1.2 s.

| Rule | Handovers |
|---|---|
| At once | 8 in 8 stalls |
| Only to a node that has synced more | 6 in 6, with disks frozen one after another: a follower is nearly always a few entries ahead |
| After 300 ms more, to a node that reports no stall | 2 in 8. Chosen. |
